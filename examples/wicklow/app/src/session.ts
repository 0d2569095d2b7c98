/** The signed-in technician, and the client of that technician's store. */

import { Client } from '@muster/web';

import { catalog, queries } from './generated.ts';
import { callOffice } from './office.ts';

export interface Session {
  technicianId: string;
  token: string;
  urls: string[];
  /** It advances only at a sign-in, because a query with a new argument needs a connection. */
  historyStart: string;
}

const SESSION_KEY = 'wicklow-session';
const OFFLINE_KEY = 'wicklow-offline';
const TOKEN_CHECK_INTERVAL_MS = 5000;
const HISTORY_YEAR_COUNT = 4;

export function loadSession(): Session | null {
  return JSON.parse(localStorage.getItem(SESSION_KEY) ?? 'null') as Session | null;
}

export async function signIn(technicianId: string): Promise<Session> {
  const now = new Date();
  const start = new Date(Date.UTC(now.getUTCFullYear() - HISTORY_YEAR_COUNT, now.getUTCMonth()));
  const historyStart = start.toISOString().slice(0, 10);
  const session = { technicianId, historyStart, ...(await callOffice('signIn', { technicianId })) };
  localStorage.setItem(SESSION_KEY, JSON.stringify(session));
  return session;
}

/** The store stays, with any unsent work, for this technician's next sign-in. */
export function signOut(): void {
  localStorage.removeItem(SESSION_KEY);
  location.assign('/');
}

export async function setOfflineSwitch(client: Client, isOffline: boolean): Promise<void> {
  localStorage.setItem(OFFLINE_KEY, String(isOffline));
  await client.setOnline(!isOffline);
}

export async function openClient(session: Session): Promise<Client> {
  const { technicianId, token, urls } = session;
  const isOnline = localStorage.getItem(OFFLINE_KEY) !== 'true';
  const name = `technician-${technicianId}`;
  const client = await Client.open({ name, urls, token, catalog, isOnline });
  setInterval(() => {
    if (client.getStatus().connection !== 'token_required') return;
    signIn(technicianId)
      .then((renewed) => client.setToken(renewed.token))
      .catch(console.error);
  }, TOKEN_CHECK_INTERVAL_MS);
  keepQueriesSynced(client, session);
  // The first screen is drawn with its stored rows, never without them.
  await new Promise((resolve) => client.subscribe(queries.myOpenJobDetails, {}, resolve));
  return client;
}

/** Holds the queries of every screen, so that a screen first opened offline has its rows. */
function keepQueriesSynced(client: Client, session: Session): void {
  const ignoreResult = () => {};
  for (const query of [
    queries.myProfile,
    queries.myOpenJobTasks,
    queries.myOpenJobNotes,
    queries.myOpenJobPartUsage,
    queries.myRecentlyClosedJobs,
    queries.depotTechniciansByName,
    queries.partsBelowReorderLevel,
  ]) {
    client.subscribe<object, object>(query, {}, ignoreResult);
  }
  // The long results load after the first screen has been drawn.
  setTimeout(() => {
    client.subscribe(queries.depotStockByPartName, {}, ignoreResult);
    // A derived query holds its parent set in the store, and sends none of its rows to the page.
    client.subscribe(queries.storedSite, { site_id: 0 }, ignoreResult);
    client.subscribe(queries.assetsBySerialNumber, { serial_number: '' }, ignoreResult);
    const history = { history_start: session.historyStart, asset_id: 0 };
    client.subscribe(queries.storedAssetHistory, history, ignoreResult);
  }, 100);
}
