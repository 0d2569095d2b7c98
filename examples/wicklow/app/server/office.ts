/**
 * The company's own back end, for development: it signs anyone in and runs the dispatcher's SQL.
 * It uses the `muster dev` cluster in `MUSTER_DATA_DIRECTORY`, and no part of the sync engine.
 */

import { execFile } from 'node:child_process';
import { readFileSync } from 'node:fs';
import type { IncomingMessage } from 'node:http';
import { join } from 'node:path';
import { json } from 'node:stream/consumers';
import { promisify } from 'node:util';

import pg from 'pg';
import type { Plugin, PreviewServer, ViteDevServer } from 'vite';

import type { OfficeApi } from '../src/office.ts';

const IS_OPEN = `status IN ('assigned', 'in_progress', 'on_hold')`;
const TOKEN_LIFETIME_S = 30 * 24 * 3600;
/** Below the page's own timeout, so that a statement cannot commit long after the page gave up. */
const STATEMENT_TIMEOUT_MS = 5000;

export function createOfficePlugin(): Plugin {
  const addRoutes = (server: PreviewServer | ViteDevServer) => {
    const api = createApi(join(server.config.root, '../dispatcher.sql'));
    server.middlewares.use('/api', (request, response) => {
      response.setHeader('content-type', 'application/json');
      callApi(api, request).then(
        (result) => response.end(JSON.stringify(result)),
        (error: Error) => response.writeHead(400).end(JSON.stringify({ error: error.message })),
      );
    });
  };
  return { name: 'wicklow-office', configureServer: addRoutes, configurePreviewServer: addRoutes };
}

async function callApi(api: OfficeApi, request: IncomingMessage): Promise<unknown> {
  const name = request.url?.slice(1) ?? '';
  if (!Object.hasOwn(api, name)) throw new Error(`there is no operation named ${name}`);
  // A page of another site cannot send this content type without a CORS preflight.
  if (request.headers['content-type'] !== 'application/json') throw new Error('expected JSON');
  return api[name as keyof OfficeApi]((await json(request)) as never);
}

function createApi(statementsPath: string): OfficeApi {
  const { MUSTER_DATA_DIRECTORY: directory = '.muster', MUSTER_PROGRAM = 'muster' } = process.env;
  const cluster = JSON.parse(readFileSync(join(directory, 'cluster.json'), 'utf8')) as {
    database_urls: [string];
    nodes: { url: string }[];
  };
  const pool = new pg.Pool({
    connectionString: cluster.database_urls[0],
    allowExitOnIdle: true,
    statement_timeout: STATEMENT_TIMEOUT_MS,
  });
  // The pool replaces an idle connection that is lost.
  pool.on('error', () => {});
  const selectRows = async <Row>(sql: string, ...values: unknown[]) =>
    (await pool.query(sql, values)).rows as Row[];
  const statement = /dispatcher_reassign_jobs[^]*?(^UPDATE[^;]*;)/m.exec(
    readFileSync(statementsPath, 'utf8'),
  )?.[1];
  if (!statement) throw new Error(`${statementsPath} has no dispatcher_reassign_jobs`);

  return {
    listTechnicians: () =>
      selectRows(
        `SELECT t.id, t.display_name AS name, d.name AS depot,
                (SELECT count(*) FROM jobs WHERE technician_id = t.id AND ${IS_OPEN}) AS "jobCount"
         FROM technicians AS t JOIN depots AS d ON d.id = t.depot_id
         WHERE t.is_active AND d.id = (SELECT min(id) FROM depots)
         ORDER BY t.id`,
      ),

    listJobs: ({ technicianId }) =>
      selectRows(
        `SELECT j.id, j.job_number AS number, j.title, j.status, s.name AS site,
                j.scheduled_start AS "scheduledStart", j.hold_reason AS "holdReason"
         FROM jobs AS j JOIN sites AS s ON s.id = j.site_id
         WHERE j.technician_id = $1 AND ${IS_OPEN}
         ORDER BY j.scheduled_start NULLS LAST, j.id`,
        technicianId,
      ),

    async reassignJobs({ jobIds, fromId, toId }) {
      // The page can be out of date, so only the jobs that are still with `fromId` move.
      const ids =
        'ARRAY(SELECT id FROM jobs WHERE id = ANY ($1) AND technician_id = $2 FOR UPDATE)';
      const sql = statement.replace(':job_ids', ids).replace(':technician_id', '$3');
      const { rowCount } = await pool.query(sql, [jobIds, fromId, toId]);
      return { statement, rowCount: rowCount ?? 0 };
    },

    async signIn({ technicianId }) {
      const [claims] = await selectRows<Record<string, string | number>>(
        `SELECT t.id AS technician_id, t.depot_id, d.region_id
         FROM technicians AS t JOIN depots AS d ON d.id = t.depot_id
         WHERE t.id = $1 AND t.is_active`,
        technicianId,
      );
      if (!claims) throw new Error(`there is no active technician ${technicianId}`);
      const { stdout } = await promisify(execFile)(MUSTER_PROGRAM, [
        'token',
        `--data-directory=${directory}`,
        `--lifetime-s=${process.env.WICKLOW_TOKEN_LIFETIME_S ?? TOKEN_LIFETIME_S}`,
        `--subject=technician-${claims.technician_id}`,
        ...Object.entries(claims).map(([name, value]) => `--claim=${name}=${value}`),
      ]);
      return { token: stdout.trim(), urls: cluster.nodes.map((node) => node.url) };
    },
  };
}
