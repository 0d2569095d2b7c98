/** The signed-in technician, and the client of that technician's store. */

import { Client } from '@muster/web';

import { catalog, queries } from './generated.ts';
import { callOffice } from './office.ts';
import { loadValue, saveValue, updateValue } from './storage.ts';

export interface Session {
  technicianId: string;
  token: string;
  urls: string[];
  /** It advances only at a sign-in, because a query with a new argument needs a connection. */
  historyStart: string;
}

const SESSION_KEY = 'session';
const OFFLINE_KEY = 'offline';
const TOKEN_CHECK_INTERVAL_MS = 5000;
const HISTORY_YEAR_COUNT = 4;

/** Tells the other tabs that the stored session has ended. */
const sessionChannel = new BroadcastChannel('wicklow-session');

export function loadSession(): Promise<Session | undefined> {
  return loadValue(SESSION_KEY);
}

/** A tablet has one session, so that signing out in any tab leaves no technician signed in. */
export class SessionConflict extends Error {
  constructor() {
    super('Another technician has signed in on this tablet, and must sign out first.');
  }
}

export async function signIn(technicianId: string): Promise<Session> {
  const now = new Date();
  const start = new Date(Date.UTC(now.getUTCFullYear() - HISTORY_YEAR_COUNT, now.getUTCMonth()));
  const historyStart = start.toISOString().slice(0, 10);
  const session = { technicianId, historyStart, ...(await callOffice('signIn', { technicianId })) };
  let isReplacing = false;
  await updateValue<Session>(SESSION_KEY, (stored) => {
    isReplacing = stored !== undefined && stored.technicianId !== technicianId;
    return isReplacing ? stored : session;
  });
  if (isReplacing) throw new SessionConflict();
  return session;
}

/**
 * Unsent work stays for this technician's next sign-in. The session goes first, so that no tab
 * that reloads opens the store again.
 */
export async function signOut(client?: Client): Promise<void> {
  await Promise.all([saveValue(SESSION_KEY, undefined), saveValue(OFFLINE_KEY, false)]);
  try {
    if (client) await client.signOut();
    else location.assign('/');
  } finally {
    sessionChannel.postMessage(undefined);
  }
}

/** A tab without a client can end the session, and so can any tab while this one opens its client. */
async function leaveEndedSession(client: Client, session: Session): Promise<void> {
  if ((await loadSession())?.technicianId === session.technicianId) return;
  await client.signOut().catch(console.error);
  location.assign('/');
}

async function renewToken(client: Client, session: Session): Promise<void> {
  const { token } = await callOffice('signIn', { technicianId: session.technicianId });
  await client.setToken(token);
  // Meanwhile another tab may have signed out, or in as another technician.
  await updateValue<Session>(SESSION_KEY, (stored) =>
    stored?.technicianId === session.technicianId ? { ...stored, token } : stored,
  );
}

export async function setOfflineSwitch(client: Client, isOffline: boolean): Promise<void> {
  await saveValue(OFFLINE_KEY, isOffline);
  await client.setOnline(!isOffline);
}

export async function openClient(session: Session): Promise<Client> {
  const { technicianId, token, urls } = session;
  // With `true`, this tab would undo the switch if another tab sets it during the opening.
  const isOnline = (await loadValue<boolean>(OFFLINE_KEY)) ? false : undefined;
  const name = `technician-${technicianId}`;
  const client = await Client.open({ name, urls, token, catalog, isOnline });
  setInterval(() => {
    if (client.getStatus().connection !== 'token_required') return;
    renewToken(client, session).catch(console.error);
  }, TOKEN_CHECK_INTERVAL_MS);
  client.subscribeToState(() => {
    if (client.getStatus().connection === 'signed_out') location.assign('/');
  });
  sessionChannel.onmessage = () => void leaveEndedSession(client, session);
  await leaveEndedSession(client, session);
  keepQueriesSynced(client, session);
  // The first screen is drawn with its stored rows, never without them.
  await new Promise((resolve) => client.subscribe(queries.myOpenJobDetails, {}, resolve));
  return client;
}

/**
 * Holds the queries of every screen, so that a screen first opened offline has its rows. Unlike a
 * preloaded query, a subscribed one also has them in the first render.
 */
function keepQueriesSynced(client: Client, session: Session): void {
  const ignoreResult = () => {};
  for (const query of [
    queries.myProfile,
    queries.myJobTasks,
    queries.myJobNotes,
    queries.myJobPartUsage,
    queries.myHeldJobs,
    queries.myOpenJobsByPriority,
    queries.myOpenJobProgress,
    queries.myRecentNotes,
    queries.myRecentPartUsage,
    queries.myRecentlyClosedJobs,
    queries.depotTechniciansByName,
  ]) {
    client.subscribe<object, object>(query, {}, ignoreResult);
  }
  client.subscribe(queries.myJobImages, {}, ({ rows }) => {
    client.prefetchAttachments(rows.flatMap((row) => row.hash ?? [])).catch(console.error);
  });
  // The long results load after the first screen has been drawn.
  setTimeout(() => {
    client.subscribe(queries.wholeDepotStock, {}, ignoreResult);
    // The page reads these sets only through derived queries.
    client.preloadQuery(queries.regionSites, {}, console.error);
    client.preloadQuery(queries.allRegionAssets, {}, console.error);
    const history = { history_start: session.historyStart };
    client.preloadQuery(queries.regionServiceHistory, history, console.error);
  }, 100);
}
