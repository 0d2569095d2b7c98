/** Applies the owner's changes to a result, reusing the object of every row that is equal. */

import type { Row } from './definitions.js';
import type { EncodedRow, ResultChange } from './messages.js';
import type { QueryResult } from './state.js';
import { decodeRow } from './values.js';

type Rows = readonly Row<object>[];

export const LOADING_RESULT: QueryResult<never> = {
  status: 'loading',
  isComplete: false,
  hasMoreRows: false,
  isAwaitingConfirmation: false,
  rowCount: 0,
  rows: [],
};

export const HIDDEN_RESULT: QueryResult<never> = { ...LOADING_RESULT, status: 'hidden' };

/** What each row was decoded from. */
const rowSources = new WeakMap<Row<object>, readonly [columnsJson: string, EncodedRow]>();

export function applyChange(previous: Rows, change: ResultChange): QueryResult<object> {
  if (change.isReplacement) return replaceRows(previous, change);
  if (change.removed.length + change.inserted.length === 0) {
    return { ...change.state, rows: previous };
  }
  const removed = new Set(change.removed);
  const keptRows = previous.filter((_, index) => !removed.has(index));
  const removedRows = previous.filter((_, index) => removed.has(index));
  return insertRows(previous, keptRows, removedRows, change);
}

/** `change` has a whole result. */
export function replaceRows(previous: Rows, change: ResultChange): QueryResult<object> {
  return insertRows(previous, [], previous, change);
}

/** `result` as `stale` since `confirmedAtMs`, or without that as `current`. */
export function setConfirmation<Columns extends object>(
  result: QueryResult<Columns>,
  confirmedAtMs: number | undefined,
): QueryResult<Columns> {
  if (confirmedAtMs !== undefined) return { ...result, status: 'stale', confirmedAtMs };
  const current = { ...result, status: 'current' } as const;
  Reflect.deleteProperty(current, 'confirmedAtMs');
  return current;
}

function insertRows(
  previous: Rows,
  keptRows: Rows,
  removedRows: Rows,
  { state, columns, inserted }: ResultChange,
): QueryResult<object> {
  const reusableRows = new Map(removedRows.map((row) => [row.$key, row]));
  const columnsJson = JSON.stringify(columns);
  const rows: Row<object>[] = [];
  let keptIndex = 0;
  const appendKeptRows = (length: number) => {
    for (let row; rows.length < length && (row = keptRows[keptIndex]); keptIndex++) rows.push(row);
  };
  for (const [index, encoded] of inserted) {
    appendKeptRows(index);
    let row = reusableRows.get(encoded[0]);
    const source = [columnsJson, encoded] as const;
    if (!row || JSON.stringify(rowSources.get(row)) !== JSON.stringify(source)) {
      row = decodeRow(columns, encoded);
      rowSources.set(row, source);
    }
    rows.push(row);
  }
  appendKeptRows(Infinity);
  const isSame = rows.length === previous.length && rows.every((row, i) => row === previous[i]);
  return { ...state, rows: isSame ? previous : rows };
}
