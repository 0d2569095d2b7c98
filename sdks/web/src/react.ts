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

/** The arguments are optional for a query that has none. */
type ArgumentList<Arguments> = NoArguments extends Arguments
  ? [values?: Arguments]
  : [values: Arguments];

/** Arguments are compared by value. Results that changed together render together. */
export function useQuery<Arguments extends object, Columns extends object>(
  query: Query<Arguments, Columns>,
  ...[values]: ArgumentList<NoInfer<Arguments>>
): QueryResult<Columns> {
  const client = useClient();
  const json = JSON.stringify(encodeArguments(values ?? {}));
  const { subscribe, getResult } = useMemo(() => {
    const encoded = JSON.parse(json) as Arguments;
    return {
      subscribe: (listener: () => void) => client.subscribe(query, encoded, listener),
      getResult: () => client.getResult(query, encoded),
    };
  }, [client, query, json]);
  return useSyncExternalStore(subscribe, getResult);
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

function revokeUrl(url: string | undefined): void {
  if (url?.startsWith('blob:')) URL.revokeObjectURL(url);
}

/** Downloads the file while the component is mounted. It is `undefined` at first, and without a hash. */
export function useAttachment(hash: string | null | undefined): LoadedAttachment | undefined {
  const client = useClient();
  const [loaded, setLoaded] = useState<{ client: Client; hash: string; value: LoadedAttachment }>();
  useEffect(() => {
    if (!hash) return;
    const mount = new AbortController();
    let value: LoadedAttachment = { state: 'absent', size: null, transferredSize: 0 };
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
  }, [client, hash]);
  return loaded?.client === client && loaded.hash === hash ? loaded.value : undefined;
}
