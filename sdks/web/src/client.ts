import { Attachments } from './attachments.js';
import type { AttachmentHash, Catalog, JsonObject, Mutation, Query, Row } from './definitions.js';
import type { Marker } from './durability.js';
import { copyKeys } from './encryption.js';
import { type ErrorFields, MusterError } from './errors.js';
import { ExpiryTimer } from './expiry.js';
import { Link } from './link.js';
import {
  type ClosedMessage,
  type EncryptionKeys,
  type Operation,
  type OwnerMessage,
  type QueryTarget,
  type Response,
  type ResultChange,
  type Settings,
  type SharedState,
  type WorkerOptions,
  type WriteKey,
} from './messages.js';
import type { DurabilitySource, Platform } from './platform.js';
import {
  applyChange,
  HIDDEN_RESULT,
  LOADING_RESULT,
  replaceRows,
  setConfirmation,
} from './results.js';
import type {
  AttachmentStatus,
  PendingWrite,
  QueryResult,
  Rejection,
  SavedWrite,
  SyncStatus,
  Verdict,
} from './state.js';
import { collectCalls, type Transaction, TRANSACTION_NAME } from './transactions.js';
import { copyStrings, decodeArguments, encodeArguments } from './values.js';

export interface ClientOptions {
  /** Names the store in this origin. A store belongs to one token subject. */
  readonly name: string;
  /** The `ws://` or `wss://` URLs of one or more nodes. */
  readonly urls: readonly string[];
  /** Without one, the client works offline with its stored claims. */
  readonly token?: string | undefined;
  /** From `muster generate`. Without it, nothing can be written before the first connection. */
  readonly catalog?: Catalog | undefined;
  /** By default the client is online, unless another tab has set the store offline. */
  readonly isOnline?: boolean | undefined;
  /** The bytes of attachments that the store keeps although the server has them. The default is 1 GB. */
  readonly attachmentCacheSize?: number | undefined;
  /** 32 random bytes that encrypt the store. A store without a key is encrypted when it opens. */
  readonly encryptionKey?: Uint8Array | undefined;
  /** If the store has this key, it is encrypted again with `encryptionKey` when it opens. */
  readonly previousEncryptionKey?: Uint8Array | undefined;
}

/** A query stays subscribed for this long after its last listener, for a screen that returns. */
const UNSUBSCRIBE_DELAY_MS = 1000;
/** A subscription that the store has refused is sent again after this time, or a new token. */
const RESUBSCRIBE_DELAY_MS = 5000;

interface LiveQuery {
  readonly target: QueryTarget;
  readonly listeners: Set<() => void>;
  result: QueryResult<object>;
  /** The current owner's id for the query, from the response to `subscribe`. */
  queryId?: number | undefined;
  /** The owner reports the result as `current`, but its confirmation is too old for that. */
  isExpired?: boolean;
  unsubscribeTimer?: ReturnType<typeof setTimeout>;
  /** Set while the store has refused the subscription. */
  retryTimer?: ReturnType<typeof setTimeout> | undefined;
}

/** The worker that this tab runs. `marker` is the cookie from before its start. */
interface OwnWorker {
  readonly ownerId: string;
  readonly marker: Marker | undefined;
  readonly signal: AbortSignal;
}

/** One tab's handle on a store. All tabs of an origin share the store and its connection. */
export class Client {
  /** @internal The entry point for browsers sets it. */
  static defaultPlatform: Platform;

  private readonly link: Link;
  private readonly queries = new Map<string, LiveQuery>();
  private readonly stateListeners = new Set<() => void>();
  private readonly dueListeners = new Set<() => void>();
  private readonly unansweredCalls = new Set<Promise<unknown>>();
  private readonly durability: DurabilitySource;
  private readonly attachments: Attachments;
  private readonly expiry: ExpiryTimer;
  private ownWorker: OwnWorker | undefined;
  /** What this tab has set or seen, which an owner that opened without it gets again. */
  private settings: Settings;
  private state: SharedState;
  private status: SyncStatus;
  private isOpen = false;
  private isHidden = false;

  private constructor(
    options: ClientOptions,
    keys: EncryptionKeys,
    clientId: string,
    version: string,
    private readonly lifetime: AbortController,
    private readonly platform: Platform,
  ) {
    const { name, token, isOnline, attachmentCacheSize } = options;
    const urls = copyStrings(options.urls);
    const { signal } = lifetime;
    this.settings = { token, isOnline };
    this.state = {
      storeId: '',
      confirmations: [],
      verdictVersion: '',
      settings: this.settings,
      status: {
        connection: 'connecting',
        lastError: null,
        lastMutationId: 0,
        pendingWriteCount: 0,
        blockedWrite: null,
        rejectionCount: 0,
        pendingUploadCount: 0,
        pendingUploadSize: 0,
        isSynced: false,
        replayedWriteCount: 0,
        downloads: [],
      },
      rejections: [],
    };
    const publishDurability = () => {
      this.publishStatus();
      queueMicrotask(() => this.notifyListeners());
    };
    this.durability = platform.createDurability(name, publishDurability, signal);
    this.expiry = new ExpiryTimer(() => this.finishMessage(), signal);
    platform.watchSuspension(() => this.finishMessage(), signal);
    this.status = { ...this.state.status, ...this.durability.getDurability() };
    this.link = new Link(platform, name, clientId, version, {
      handleOwner: () => this.restoreSession(),
      handleState: (message) => this.receiveState(message),
      handleChanges: (changes) => this.applyChanges(changes),
      handleAttachment: (status) => this.attachments.receiveStatus(status),
      finishMessage: () => this.finishMessage(),
      handleError: (error) => this.stopClient(error),
      handleClosure: (code) => this.hideStore(code),
    });
    this.attachments = new Attachments(
      this.link,
      (operation) => this.call(operation),
      (error) => platform.reportError(error),
    );
    const prepareWorker = async (workerSignal: AbortSignal): Promise<WorkerOptions> => {
      // A resumed tab has yet to learn what the others did meanwhile.
      await this.link.drainMessages();
      const [ownerId, catalog] = [platform.createId(), options.catalog?.json];
      if (!workerSignal.aborted) {
        this.ownWorker = { ownerId, marker: this.durability.loadMarker(), signal: workerSignal };
      }
      const isTakeover = this.isOpen || token === undefined;
      const settings = this.isOpen
        ? this.settings
        : mergeSettings({ token, isOnline }, this.settings);
      return {
        name,
        version,
        urls,
        catalog,
        attachmentCacheSize,
        keys,
        ownerId,
        settings,
        isTakeover,
      };
    };
    platform.runWorker(name, prepareWorker, (error) => this.stopClient(error), signal);
    // The device then dials at once, instead of at the end of its backoff.
    const redial = () => {
      if (this.settings.isOnline !== false) this.setOnline(true).catch(() => {});
    };
    platform.watchNetwork(redial, signal);
  }

  /** Opens or creates the store. It fails if the browser cannot keep the store on disk. */
  static async open(options: ClientOptions, platform = Client.defaultPlatform): Promise<Client> {
    platform.checkEnvironment(options.name);
    const [clientId, lifetime] = [platform.createId(), new AbortController()];
    const keys = copyKeys(options);
    const version = await platform.computeVersion(options.catalog, keys);
    await platform.registerClient(clientId, lifetime.signal);
    const client = new Client(options, keys, clientId, version, lifetime, platform);
    // Every tab loads the module now, so that it can take over without a network.
    const loadingError = platform.loadModule().then(
      () => undefined,
      ({ message }: Error) => new MusterError({ code: 'worker_failed', message }),
    );
    try {
      // The store may be open in another tab, for another subject.
      if (options.token !== undefined) await client.setToken(options.token);
      if (options.isOnline !== undefined) await client.setOnline(options.isOnline);
      await Promise.all([client.call({ op: 'get_status' }), client.durability.checkPersistence()]);
      const error = await loadingError;
      if (error) throw error;
    } catch (error) {
      await client.close();
      throw error;
    }
    client.isOpen = true;
    client.durability.requestPersistence();
    return client;
  }

  /**
   * Deletes a store, and closes its clients in all tabs. Unless `discardWrites` is true, it fails
   * with `store_has_writes` if the store has an undecided write, an unacknowledged rejection or
   * the only copy of a write's attachment.
   */
  static async deleteStore(
    options: Pick<ClientOptions, 'name' | 'urls' | 'catalog' | 'encryptionKey'> & {
      discardWrites?: boolean;
    },
    platform = Client.defaultPlatform,
  ): Promise<void> {
    const { name, urls, catalog, encryptionKey } = options;
    platform.checkEnvironment(name);
    if (!options.discardWrites) {
      // An opening with a key would encrypt a plain store, which may be another user's.
      const client = await Client.open({ name, urls, catalog }, platform).catch(
        (error: unknown) => {
          if (!encryptionKey) throw error;
          return Client.open({ name, urls, catalog, encryptionKey }, platform);
        },
      );
      await client.call({ op: 'prepare_deletion' }).finally(() => client.close());
    }
    await platform.removeStore(name);
  }

  /**
   * Calls `listener` with each new result until the returned function is called. When listeners
   * run, every result that changed together has already been replaced.
   */
  subscribe<Arguments extends object, Columns extends object>(
    query: Query<Arguments, Columns>,
    values: NoInfer<Arguments>,
    listener: (result: QueryResult<Columns>) => void,
  ): () => void {
    return this.addListener(createTarget(query, values), listener);
  }

  /**
   * Keeps a query up to date until the returned function is called, so that it and its derived
   * queries open offline. No row is sent to the page. If the store refuses the query, as for an
   * invalid argument, `onError` gets the message. By default that is reported as an uncaught error.
   */
  preloadQuery<Arguments extends object>(
    query: Query<Arguments>,
    values: NoInfer<Arguments>,
    onError = (message: string) => this.platform.reportError(new Error(message)),
  ): () => void {
    return this.addListener({ ...createTarget(query, values), is_preload: true }, (result) => {
      if (result.status === 'error' && !this.lifetime.signal.aborted) onError(result.error);
    });
  }

  private addListener<Columns extends object>(
    target: QueryTarget,
    listener: (result: QueryResult<Columns>) => void,
  ): () => void {
    const key = JSON.stringify(target);
    const existing = this.queries.get(key);
    const live: LiveQuery = existing ?? { target, listeners: new Set(), result: LOADING_RESULT };
    const notify = () => {
      if (live.listeners.has(notify)) listener(live.result);
    };
    live.listeners.add(notify);
    clearTimeout(live.unsubscribeTimer);
    if (!existing) {
      this.queries.set(key, live);
      this.sendSubscribe(live);
    }
    if (live.result !== LOADING_RESULT) queueMicrotask(notify);
    return () => {
      if (!live.listeners.delete(notify) || live.listeners.size > 0) return;
      live.unsubscribeTimer = setTimeout(() => {
        this.queries.delete(key);
        clearTimeout(live.retryTimer);
        this.link.sendRequest({ op: 'unsubscribe', ...target }, () => {});
      }, UNSUBSCRIBE_DELAY_MS);
    };
  }

  /** The last result of a subscribed query; otherwise `loading`. */
  getResult<Arguments extends object, Columns extends object>(
    query: Query<Arguments, Columns>,
    values: NoInfer<Arguments>,
  ): QueryResult<Columns> {
    const live = this.queries.get(JSON.stringify(createTarget(query, values)));
    // The timer is late after a long task of the page.
    if (live?.result.status === 'current' && this.expiry.getExpiredTime(live.queryId)) {
      this.expireResults();
      queueMicrotask(() => this.notifyListeners());
    }
    return live?.result ?? LOADING_RESULT;
  }

  /** Reads up to `limit` rows (at most 10,000) of a subscribed query, from row `offset` on. */
  async getPage<Arguments extends object, Columns extends object>(
    query: Query<Arguments, Columns>,
    values: NoInfer<Arguments>,
    { offset, limit }: { offset: number; limit: number },
  ): Promise<QueryResult<Columns>> {
    return this.readRows({ op: 'get_page', ...createTarget(query, values), offset, limit });
  }

  /** Reads the row of a subscribed query whose primary key has the values `key`. */
  async getRow<Arguments extends object, Columns extends object>(
    query: Query<Arguments, Columns>,
    values: NoInfer<Arguments>,
    key: readonly unknown[],
  ): Promise<Row<Columns> | undefined> {
    const target = { ...createTarget(query, values), key: encodeArguments({ key }).key ?? [] };
    return (await this.readRows<Columns>({ op: 'get_row', ...target })).rows[0];
  }

  /** Resolves once the write is on disk and every subscribed result shows it. */
  async mutate<Arguments extends object>(
    mutation: Mutation<Arguments>,
    values: NoInfer<Arguments>,
  ): Promise<SavedWrite> {
    return this.saveWrite(mutation.name, encodeArguments(values), this.state.basis);
  }

  /**
   * Like `mutate`, for one write with the calls of `addCalls`, which are shown, applied and rejected
   * together. If `addCalls` throws, nothing is saved.
   */
  async runTransaction(addCalls: (transaction: Transaction) => unknown): Promise<SavedWrite> {
    let basis: SharedState['basis'];
    const args = collectCalls(addCalls, () => (basis ??= this.state.basis));
    const saveCalls = (calls: JsonObject) => this.saveWrite(TRANSACTION_NAME, calls, basis);
    return args instanceof Promise ? this.trackCall(args.then(saveCalls)) : saveCalls(args);
  }

  /** Resolves once the write has its verdict. It waits for a network, also while set offline. */
  async waitForVerdict(
    mutationId: number,
    { signal }: { signal?: AbortSignal } = {},
  ): Promise<Verdict> {
    const getProgress = () => `${this.state.verdictVersion} ${this.lifetime.signal.aborted}`;
    for (;;) {
      signal?.throwIfAborted();
      const progress = getProgress();
      const { verdict, code, reason } = await this.call({
        op: 'get_verdict',
        mutation_id: mutationId,
      });
      if (verdict === 'rejected') return { status: verdict, code, reason };
      if (verdict === 'applied' || verdict === 'undone') return { status: verdict };
      while (getProgress() === progress && !signal?.aborted) await this.waitForState(signal);
    }
  }

  /**
   * Takes a write back at once, without a rejection. It fails with `cannot_undo` if the write may
   * have been sent, or if a later write is not undone.
   */
  async undoWrite(mutationId: number): Promise<void> {
    await this.call({ op: 'undo_write', mutation_id: mutationId });
  }

  /**
   * After `mutate` has failed with `write_outcome_unknown`, returns the id under which its write was
   * saved, or `undefined` if it was not. `writeKey` is that of the error.
   */
  async findWrite(writeKey: string): Promise<number | undefined> {
    const key = JSON.parse(writeKey) as WriteKey | null;
    if (typeof key?.requestKey !== 'string') {
      const message = `writeKey ${writeKey} is not that of a MusterError`;
      throw new MusterError({ code: 'invalid_request', message });
    }
    return (await this.call({ op: 'find_write', key })).mutation_id;
  }

  /** Resolves once the bytes are on disk. A write that names the hash starts the upload. */
  addAttachment(content: Blob | BufferSource): Promise<AttachmentHash> {
    return this.trackCall(this.attachments.addContent(content));
  }

  /**
   * Downloads the file if necessary, so it waits while the client is offline. It fails with
   * `attachment_not_uploaded` or `attachment_denied` if the node says so. `type` is the blob's.
   */
  async getAttachment(
    hash: string,
    options: { signal?: AbortSignal; type?: string } = {},
  ): Promise<Blob> {
    const [reader, parts] = [this.streamAttachment(hash, options).getReader(), [] as Blob[]];
    for (let next = await reader.read(); !next.done; next = await reader.read()) {
      parts.push(new Blob([next.value as Uint8Array<ArrayBuffer>]));
    }
    return new Blob(parts, { type: options.type ?? '' });
  }

  /** Like `getAttachment`. It also works in React Native, whose `Blob` cannot hold bytes. */
  async getAttachmentBytes(hash: string, options: { signal?: AbortSignal } = {}) {
    const chunks = await this.attachments.readChunks(hash, options.signal);
    const bytes = new Uint8Array(chunks.reduce((size, chunk) => size + chunk.length, 0));
    chunks.reduce((offset, chunk) => (bytes.set(chunk, offset), offset + chunk.length), 0);
    return bytes;
  }

  /** Like `getAttachment`, as an object URL that the caller revokes, or in React Native a data URL. */
  async createAttachmentUrl(hash: string, options: { signal?: AbortSignal } = {}): Promise<string> {
    return this.platform.createUrl(await this.attachments.readChunks(hash, options.signal));
  }

  /** Like `getAttachment`, with only one chunk in memory. */
  streamAttachment(
    hash: string,
    options: { signal?: AbortSignal } = {},
  ): ReadableStream<Uint8Array> {
    return this.attachments.createStream(hash, options.signal);
  }

  /**
   * Downloads the file if necessary, and calls `listener` with its state and progress until the
   * returned function is called, or until `onError` gets an invalid hash or the client's end.
   */
  subscribeToAttachment(
    hash: string,
    listener: (status: AttachmentStatus) => void,
    onError: (error: MusterError) => void = () => {},
  ): () => void {
    return this.attachments.watchStatus(hash, listener, onError);
  }

  /** It starts no download. */
  async getAttachmentStatus(hash: string): Promise<AttachmentStatus> {
    return (await this.call({ op: 'get_attachment_status', hash })).attachment!;
  }

  /** Downloads the files in the background, as far as the cache has room. It resolves at once. */
  async prefetchAttachments(hashes: readonly string[]): Promise<void> {
    await this.attachments.prefetchFiles(hashes);
  }

  /** Stops the download and deletes the store's copy. It fails with `attachment_in_use` if a write needs that. */
  async removeAttachment(hash: string): Promise<void> {
    await this.attachments.removeFile(hash);
  }

  /**
   * Resolves once `isSynced` of the status holds, so a background task can then end. It waits for a
   * network, and fails with `cannot_sync` if only the application can make the client connect.
   */
  async waitForSync({ signal }: { signal?: AbortSignal } = {}): Promise<void> {
    for (;;) {
      // Only after a response does the status include this tab's earlier calls, and the
      // subscriptions and downloads that the tab has given to a new owner.
      await this.call({ op: 'get_status' });
      if (this.status.isSynced) return;
      await this.waitForSyncedStatus(signal);
    }
  }

  private async waitForSyncedStatus(signal: AbortSignal | undefined): Promise<void> {
    while (!this.status.isSynced) {
      signal?.throwIfAborted();
      const { connection } = this.status;
      if (connection !== 'connecting' && connection !== 'connected') {
        const message = `the client cannot sync until the application acts: its connection is ${connection}`;
        throw new MusterError({
          code: connection === 'closed' ? 'closed' : 'cannot_sync',
          message,
        });
      }
      await this.waitForState(signal);
    }
  }

  /** Applies to all tabs. */
  async setOnline(isOnline: boolean): Promise<void> {
    await this.call({ op: 'set_online', online: isOnline });
  }

  /** Applies to all tabs. The subject must stay the same. */
  async setToken(token: string): Promise<void> {
    await this.call({ op: 'set_token', token });
  }

  /**
   * Deletes the token and every row, and closes the store's clients in all tabs. Undecided writes
   * and unacknowledged rejections wait for the next `open` with a token of the same subject.
   */
  async signOut(): Promise<void> {
    const wasRunning = !this.lifetime.signal.aborted;
    await this.call({ op: 'sign_out' }).catch((error: MusterError) => {
      // Another tab was first, or the owner signed out and ended before its response.
      if (!wasRunning || error.code !== 'signed_out') throw error;
    });
    this.announceSignOut();
    await this.platform.waitForRelease();
  }

  /** Deletes the report. It does nothing if another tab has already done so. */
  async acknowledgeRejection(mutationId: number): Promise<void> {
    try {
      await this.call({ op: 'acknowledge_rejection', mutation_id: mutationId });
    } catch (error) {
      if ((error as MusterError).code !== 'unknown_rejection') throw error;
    }
  }

  /** The writes that have no verdict, oldest first. The status says why the first one waits. */
  async getPendingWrites(): Promise<PendingWrite[]> {
    const { writes = [] } = await this.call({ op: 'get_pending_writes' });
    return writes.map((write) => ({
      mutationId: write.mutation_id,
      mutation: write.mutation,
      arguments: decodeArguments(write.args),
      isReplay: write.is_replay,
      isDiscardRequested: write.is_discard_requested,
    }));
  }

  /**
   * Asks the server to reject a pending write as `discarded`. It stays pending and shown until its
   * verdict, and is applied if an earlier push has already reached the database.
   */
  async discardWrite(mutationId: number): Promise<void> {
    await this.call({ op: 'discard_write', mutation_id: mutationId });
  }

  /** Sets `lostWriteCount` of the status to 0. */
  acknowledgeLostWrites(): void {
    this.durability.acknowledgeLoss();
  }

  /** @internal Whether the user has signed out or the store was deleted, so that nothing of it may be shown. */
  readonly isStoreHidden = (): boolean => this.isHidden;

  readonly getStatus = (): SyncStatus => this.status;

  /** The unacknowledged rejections, oldest first. They survive restarts. */
  readonly getRejections = (): readonly Rejection[] => this.state.rejections;

  /** Calls `listener` when the status or the rejections change. Returns a function that stops it. */
  readonly subscribeToState = (listener: () => void): (() => void) => {
    this.stateListeners.add(listener);
    return () => this.stateListeners.delete(listener);
  };

  /** Waits for the calls in progress, then leaves the store to the other tabs. */
  async close(): Promise<void> {
    while (this.unansweredCalls.size > 0) await Promise.allSettled(this.unansweredCalls);
    this.stopClient({ code: 'closed', message: 'the client is closed' });
    this.link.close();
    await this.platform.waitForRelease();
  }

  private call(operation: Operation): Promise<Response> {
    const answer = new Promise<Response>((resolve, reject) => {
      this.link.sendRequest(operation, (response) =>
        response.error ? reject(new MusterError(response.error)) : resolve(response),
      );
    });
    return this.trackCall(answer);
  }

  /** Makes `close` wait for `call`. */
  private trackCall<Result>(call: Promise<Result>): Promise<Result> {
    const promise = call.finally(() => this.unansweredCalls.delete(promise));
    this.unansweredCalls.add(promise);
    return promise;
  }

  private async saveWrite(
    mutation: string,
    args: JsonObject,
    basis: SharedState['basis'],
  ): Promise<SavedWrite> {
    const [response, isDurable] = await Promise.all([
      this.call({ op: 'mutate', mutation, args, basis }),
      this.durability.checkPersistence(),
    ]);
    return { mutationId: response.mutation_id as number, isDurable };
  }

  /** Resolves at the next change of the state, or when `signal` is aborted. */
  private waitForState(signal: AbortSignal | undefined): Promise<void> {
    return new Promise((resolve) => {
      const wake = () => (stop(), signal?.removeEventListener('abort', wake), resolve());
      const stop = this.subscribeToState(wake);
      signal?.addEventListener('abort', wake);
    });
  }

  private async readRows<Columns extends object>(operation: Operation) {
    const { result } = await this.call(operation);
    const page = replaceRows([], result as ResultChange) as QueryResult<Columns>;
    if (page.status !== 'current') return page;
    return setConfirmation(page, this.expiry.getExpiredTime(result?.queryId));
  }

  private receiveState({ type, ownerId, sentAtMs, state }: OwnerMessage): void {
    const wasSignedIn = this.isOpen && this.state.status.connection !== 'signed_out';
    // The ids of the previous owner's queries end here.
    if (type === 'owner') this.expireResults(true);
    const rejections = state.rejections?.map((rejection) => ({
      ...rejection,
      arguments: decodeArguments(rejection.arguments),
    }));
    this.updateState(rejections ? { ...state, rejections } : state);
    if (state.confirmations) this.expiry.setConfirmations(state.confirmations);

    const { storeId, status } = this.state;
    const { lastMutationId, pendingWriteCount } = status;
    const record = { storeId, lastMutationId, pendingWriteCount };
    const own = this.ownWorker;
    const isOwner = own?.ownerId === ownerId && !own.signal.aborted;
    if (isOwner && type === 'owner') this.durability.compareStore(own.marker, record);
    else this.durability.recordWrites(record, isOwner, sentAtMs);

    if (wasSignedIn && status.connection === 'signed_out' && type === 'owner') {
      return this.announceSignOut();
    }
    if (!state.settings) return;
    const previousToken = this.settings.token;
    this.settings = mergeSettings(state.settings, this.settings);
    if (type === 'owner' || this.settings.token === previousToken) return;
    for (const query of this.queries.values()) if (query.retryTimer) this.sendSubscribe(query);
  }

  /** Gives a new owner this tab's subscriptions, and the settings that it lacks. */
  private restoreSession(): void {
    const { token, isOnline } = this.settings;
    const restore = (operation: Operation) => this.link.sendRequest(operation, () => {}, true);
    if (this.isOpen && isOnline !== undefined) restore({ op: 'set_online', online: isOnline });
    if (this.isOpen && token !== undefined) restore({ op: 'set_token', token });
    this.queries.forEach((query) => this.sendSubscribe(query));
    this.attachments.restoreDownloads();
  }

  private finishMessage(): void {
    this.expireResults();
    this.notifyListeners();
  }

  /** Shows each result that its owner reports as `current` as that or as `stale`, by its age. */
  private expireResults(isOwnerGone = false): void {
    const currentIds: number[] = [];
    for (const query of this.queries.values()) {
      const { queryId, result, isExpired } = query;
      if (queryId === undefined || !(result.status === 'current' || isExpired)) continue;
      const confirmedAtMs = this.expiry.getExpiredTime(queryId, isOwnerGone);
      if (confirmedAtMs === undefined) currentIds.push(queryId);
      const status = confirmedAtMs === undefined ? 'current' : 'stale';
      if (status === result.status) continue;
      this.setResult(query, setConfirmation(result, confirmedAtMs));
      query.isExpired = status === 'stale';
    }
    this.expiry.schedule(currentIds);
  }

  private sendSubscribe(query: LiveQuery): void {
    query.queryId = undefined;
    clearTimeout(query.retryTimer);
    query.retryTimer = undefined;
    const handleResponse = ({ result, error }: Response) => {
      query.queryId = result?.queryId;
      if (result) this.setResult(query, replaceRows(query.result.rows, result));
      else if (!error) query.result = LOADING_RESULT;
      if (!error) return;
      // The token lacks a claim that it had when the rows were confirmed.
      const lacksClaim = error.code === 'invalid_arguments' && /\bclaim "/.test(error.message);
      if ((lacksClaim && query.result.rows.length > 0) || this.isHidden)
        this.setResult(query, HIDDEN_RESULT);
      this.failQuery(query, error);
      if (this.lifetime.signal.aborted) return;
      if (this.queries.get(JSON.stringify(query.target)) !== query) return;
      query.retryTimer = setTimeout(() => this.sendSubscribe(query), RESUBSCRIBE_DELAY_MS);
    };
    const isRestoration = query.result.status !== 'loading';
    this.link.sendRequest({ op: 'subscribe', ...query.target }, handleResponse, isRestoration);
    if (this.lifetime.signal.aborted) queueMicrotask(() => this.notifyListeners());
  }

  private applyChanges(changes: readonly ResultChange[]): void {
    const changesById = new Map<unknown, ResultChange>(changes.map((item) => [item.queryId, item]));
    for (const query of this.queries.values()) {
      const change = changesById.get(query.queryId);
      if (change) this.setResult(query, applyChange(query.result.rows, change));
    }
  }

  private failQuery(query: LiveQuery, { message }: ErrorFields): void {
    if (query.result === HIDDEN_RESULT) return;
    if (query.result.status === 'error' && query.result.error === message) return;
    this.setResult(query, { ...query.result, status: 'error', error: message });
  }

  private setResult(query: LiveQuery, result: QueryResult<object>): void {
    query.result = result;
    query.isExpired = false;
    query.listeners.forEach((listener) => this.dueListeners.add(listener));
  }

  private updateState(state: Partial<SharedState>): void {
    this.state = { ...this.state, ...state };
    if (state.status ?? state.rejections ?? state.verdictVersion) this.publishStatus();
  }

  private publishStatus(): void {
    this.status = { ...this.state.status, ...this.durability.getDurability() };
    this.stateListeners.forEach((listener) => this.dueListeners.add(listener));
  }

  private notifyListeners(): void {
    for (const listener of this.dueListeners) {
      this.dueListeners.delete(listener);
      try {
        listener();
      } catch (error) {
        this.platform.reportError(error);
      }
    }
  }

  /** The worker's own announcement can be lost with it, and a failed client has no later worker. */
  private announceSignOut(): void {
    if (!this.isHidden) this.link.announceClosure('signed_out');
    this.hideStore('signed_out');
  }

  /** Closes the client, also one that has failed, and drops its token and all that it has shown. */
  private hideStore(code: ClosedMessage['code']): void {
    if (this.isHidden) return;
    this.isHidden = true;
    this.link.close();
    if (code === 'store_deleted') this.durability.forgetDeletedStore();
    this.settings = { token: undefined, isOnline: false };
    this.updateState({ settings: this.settings, rejections: [] });
    this.queries.forEach((query) => this.setResult(query, HIDDEN_RESULT));
    const message = code === 'signed_out' ? 'the user has signed out' : 'the store was deleted';
    this.endSession({ code, message });
  }

  private stopClient(error: ErrorFields): void {
    if (!this.lifetime.signal.aborted) this.endSession(error);
  }

  private endSession(error: ErrorFields): void {
    this.lifetime.abort();
    this.link.stop(error);
    this.attachments.failWatchers(new MusterError(error));
    for (const query of this.queries.values()) {
      clearTimeout(query.retryTimer);
      this.failQuery(query, error);
    }
    const status = {
      ...this.state.status,
      connection: error.code === 'signed_out' ? 'signed_out' : 'closed',
      lastError: error.message,
      isSynced: false,
    } as const;
    this.updateState({ status });
    this.notifyListeners();
  }
}

function mergeSettings(preferred: Settings, other: Settings): Settings {
  return { token: preferred.token ?? other.token, isOnline: preferred.isOnline ?? other.isOnline };
}

function createTarget(query: Query, values: object): QueryTarget {
  return { query: query.name, args: encodeArguments(values) };
}
