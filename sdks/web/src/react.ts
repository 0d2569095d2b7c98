/** React hooks. A row keeps its object until it changes, so a memoized row renders only then. */

import {
  createContext,
  createElement,
  type ReactNode,
  useCallback,
  useContext,
  useEffect,
  useMemo,
  useState,
  useSyncExternalStore,
} from 'react';

import { isAvailable } from './attachments.js';
import type { Client } from './client.js';
import type { Mutation, NoArguments, Query } from './definitions.js';
import { LOADING_RESULT } from './results.js';
import type { AttachmentStatus, QueryResult, Rejection, SavedWrite, SyncStatus } from './state.js';
import { encodeArguments } from './values.js';

const ClientContext = createContext<Client | undefined>(undefined);

export function MusterProvider(props: { client: Client; children?: ReactNode }): ReactNode {
  return createElement(ClientContext.Provider, { value: props.client }, props.children);
}

export function useClient(): Client {
  const client = useContext(ClientContext);
  if (!client) throw new Error('a Muster hook was called outside <MusterProvider>');
  return client;
}

export interface QueryOptions {
  /** While the query is `loading` for new arguments, the result has the rows of the previous ones. */
  readonly keepPreviousRows?: boolean;
}

/** With `hasPreviousRows`, the status is `loading`, and the rows still follow their own query. */
export type HookResult<Columns extends object> = QueryResult<Columns> & {
  readonly hasPreviousRows?: true;
};

/** The arguments are optional for a query that has none. */
type ArgumentList<Arguments> = NoArguments extends Arguments
  ? [values?: Arguments, options?: QueryOptions]
  : [values: Arguments, options?: QueryOptions];

/** `json` has the encoded arguments. Without it, nothing is subscribed. */
function useResult<Columns extends object>(
  client: Client,
  query: Query<object, Columns>,
  json: string | undefined,
): QueryResult<Columns> {
  const { subscribe, getResult } = useMemo(() => {
    const values = json === undefined ? undefined : (JSON.parse(json) as object);
    return {
      subscribe: (listener: () => void) =>
        values ? client.subscribe(query, values, listener) : () => {},
      getResult: () => (values ? client.getResult(query, values) : LOADING_RESULT),
    };
  }, [client, query, json]);
  return useSyncExternalStore(subscribe, getResult);
}

/** Arguments are compared by value. Results that changed together render together. */
export function useQuery<Arguments extends object, Columns extends object>(
  query: Query<Arguments, Columns>,
  ...[values, options]: ArgumentList<NoInfer<Arguments>>
): HookResult<Columns> {
  const client = useClient();
  const json = JSON.stringify(encodeArguments(values ?? {}));
  const result = useResult(client, query, json);
  // The last arguments that were not `loading`.
  const [loaded, setLoaded] = useState({ client, name: query.name, json });
  const keepsRows = options?.keepPreviousRows === true;
  const isSameQuery = loaded.client === client && loaded.name === query.name;
  if (keepsRows && (!isSameQuery || (loaded.json !== json && result.status !== 'loading'))) {
    setLoaded({ client, name: query.name, json });
  }
  const isWaiting = keepsRows && isSameQuery && loaded.json !== json && result.status === 'loading';
  const previous = useResult(client, query, isWaiting ? loaded.json : undefined);
  return useMemo(() => {
    const { rows, rowCount, hasMoreRows, isAwaitingConfirmation } = previous;
    if (rows.length === 0) return result;
    return {
      ...result,
      rows,
      rowCount,
      hasMoreRows,
      isAwaitingConfirmation,
      hasPreviousRows: true,
    };
  }, [result, previous]);
}

export type InfiniteResult<Columns extends object> = HookResult<Columns> & {
  /** Asks for one more page. It does nothing while the result is `loading`, or has no more rows. */
  readonly loadMoreRows: () => void;
};

/**
 * Follows the first pages of a query with `LIMIT :parameter`, as one result, so that no row is missed
 * or repeated between pages. `getArguments` puts `rowCount` in that parameter. When any other
 * argument changes, the list returns to one page. It keeps the previous rows while it loads.
 */
export function useInfiniteQuery<Arguments extends object, Columns extends object>(
  query: Query<Arguments, Columns>,
  getArguments: (rowCount: number) => NoInfer<Arguments>,
  { pageSize }: { readonly pageSize: number },
): InfiniteResult<Columns> {
  if (!Number.isSafeInteger(pageSize) || pageSize < 1) {
    throw new RangeError(`pageSize is ${pageSize}; expected a positive integer`);
  }
  const key = JSON.stringify([query.name, encodeArguments(getArguments(pageSize))]);
  const [list, setList] = useState({ key, rowCount: pageSize });
  if (list.key !== key) setList({ key, rowCount: pageSize });
  const rowCount = list.key === key ? list.rowCount : pageSize;
  const values: object = getArguments(rowCount);
  const result = useQuery<object, Columns>(query, values, { keepPreviousRows: true });
  const canLoad = result.hasMoreRows && result.status !== 'loading';
  const loadMoreRows = useCallback(() => {
    if (canLoad) setList({ key, rowCount: rowCount + pageSize });
  }, [canLoad, key, rowCount, pageSize]);
  return useMemo(() => ({ ...result, loadMoreRows }), [result, loadMoreRows]);
}

/** Returns a stable function that calls `Client.mutate`. */
export function useMutation<Arguments extends object>(
  mutation: Mutation<Arguments>,
): (values: Arguments) => Promise<SavedWrite> {
  const client = useClient();
  return useCallback((values) => client.mutate(mutation, values), [client, mutation]);
}

export function useSyncStatus(): SyncStatus {
  const client = useClient();
  return useSyncExternalStore(client.subscribeToState, client.getStatus);
}

/** Each one stays until `Client.acknowledgeRejection`. */
export function useRejections(): readonly Rejection[] {
  const client = useClient();
  return useSyncExternalStore(client.subscribeToState, client.getRejections);
}

/** `url` is an object URL, or in React Native a data URL, from the moment when the device has the file. */
export type LoadedAttachment = Omit<AttachmentStatus, 'hash'> & { readonly url?: string };

const ABSENT_ATTACHMENT: LoadedAttachment = { state: 'absent', size: null, transferredSize: 0 };

function revokeUrl(url: string | undefined): void {
  if (url?.startsWith('blob:')) URL.revokeObjectURL(url);
}

/** Downloads the file while the component is mounted. It is `undefined` at first, and without a hash. */
export function useAttachment(hash: string | null | undefined): LoadedAttachment | undefined {
  const client = useClient();
  const [loaded, setLoaded] = useState<{ client: Client; hash: string; value: LoadedAttachment }>();
  const isHidden = useSyncExternalStore(client.subscribeToState, client.isStoreHidden);
  useEffect(() => {
    if (!hash || isHidden) return;
    const mount = new AbortController();
    let value = ABSENT_ATTACHMENT;
    let isReading = false;
    const update = (change: Partial<LoadedAttachment>) => {
      value = { ...value, ...change };
      setLoaded({ client, hash, value });
    };
    const showUrl = (url: string) => (mount.signal.aborted ? revokeUrl(url) : update({ url }));
    const handleStatus = (status: AttachmentStatus) => {
      update(status);
      if (isReading || !isAvailable(status)) return;
      isReading = true;
      // The next status has the reason of a failure.
      client
        .createAttachmentUrl(hash, { signal: mount.signal })
        .then(showUrl, () => (isReading = false));
    };
    const stop = client.subscribeToAttachment(hash, handleStatus, () =>
      update({ state: 'absent' }),
    );
    return () => {
      stop();
      mount.abort();
      revokeUrl(value.url);
      setLoaded(undefined);
    };
  }, [client, hash, isHidden]);
  if (hash && isHidden) return ABSENT_ATTACHMENT;
  return loaded?.client === client && loaded.hash === hash ? loaded.value : undefined;
}
