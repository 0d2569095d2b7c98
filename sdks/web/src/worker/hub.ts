import type { JsonObject } from '../definitions.js';
import { createUnknownOutcome } from '../errors.js';
import {
  type Channel,
  type ClosedMessage,
  type Confirmations,
  getChannelName,
  getRequestKey,
  type Operation,
  type Output,
  type OwnerMessage,
  type QueryTarget,
  type Request,
  type Response,
  type ResultChange,
  type SharedState,
  type TabMessage,
  type WorkerOptions,
  type WriteKey,
} from '../messages.js';
import type { AttachmentStatus, StoreStatus } from '../state.js';
import type { Driver } from './driver.js';
import type { QuotaRecovery } from './quota.js';
import type { Receipts } from './receipts.js';
import type { WasmDevice } from '../../wasm/dist/muster_wasm.js';

/** The client of the hub's own requests. */
const HUB_CLIENT_ID = 'hub';
/** It subscribes to the last worker's queries until even a throttled tab has done so itself. */
const RECOVERY_CLIENT_ID = 'recovery';
const RECOVERY_CLIENT_LIFETIME_MS = 120_000;
/** Beyond this time, a tab's list is `loading` until its scan ends. */
const RESTORE_TIMEOUT_MS = 30_000;

/** What the hub needs from its runtime. */
export interface Host {
  readonly recovery: Pick<
    QuotaRecovery,
    'queries' | 'fileName' | 'isAllowed' | 'canRecover' | 'recordSavedWrite' | 'start'
  >;
  readonly createChannel: (name: string) => Channel;
  /** `onInput` must run after each input that the driver gives the device. */
  readonly createDriver: (onInput: () => void) => Pick<Driver, 'performActions'>;
  watchClient(clientId: string, onEnd: () => void): void;
  /** Ends the worker. */
  close(): void;
}

/** React Native's device has these too. */
export type HubDevice = Pick<
  WasmDevice,
  | 'handleRequest'
  | 'addAttachment'
  | 'takeOutputs'
  | 'takeBytes'
  | 'getStatus'
  | 'getStoreId'
  | 'getBasis'
  | 'getConfirmations'
  | 'getDeadline'
  | 'handleTimeout'
  | 'freeDiskSpace'
  | 'takeSpaceShortage'
  | 'deferEviction'
>;

export type HubReceipts = Pick<Receipts, 'writeRecord' | 'findMutationId'>;

type DeviceAttachment = Omit<AttachmentStatus, 'transferredSize'> & { transferred_size: number };

/** The lines of `WasmDevice.takeOutputs`. */
type Line =
  | ({ event?: undefined; attachment?: DeviceAttachment } & Omit<Response, 'attachment'>)
  | { event: 'attachment'; attachment: DeviceAttachment }
  | { event: 'notification'; change: ResultChange }
  | { event: 'replay'; mutation_count: number }
  | { event: 'rejection_withdrawn' | 'verdict'; mutation_id: number }
  | { event: 'connection' | 'download' | 'blocked' }
  | {
      event: 'rejection';
      mutation_id: number;
      mutation: string;
      args: JsonObject;
      code: string;
      reason: string;
    };

interface DeviceStatus {
  connection: StoreStatus['connection'];
  last_error: string | null;
  pending_write_count: number;
  blocked_write: { mutation_id: number; code: string; reason: string } | null;
  rejection_count: number;
  pending_upload_count: number;
  pending_upload_size: number;
  is_synced: boolean;
  last_mutation_id: number;
  downloads: StoreStatus['downloads'];
}

interface QueuedRequest extends Request {
  readonly clientId: string;
}

/**
 * Serves the tabs' requests from one device, and broadcasts its outputs.
 *
 * Invariant: the device has at most one unanswered request, `activeRequest`. So the next write's id
 * is `lastMutationId + 1`.
 */
export class Hub {
  private readonly channel: Channel;
  private readonly driver: Pick<Driver, 'performActions'>;
  private readonly recovery: Host['recovery'];
  /** The queries of each live client, by their JSON. */
  private readonly subscriptions = new Map<string, Map<string, QueryTarget>>();
  /** Each client bounds its own unanswered requests. */
  private readonly queue: QueuedRequest[] = [];
  private activeRequest: QueuedRequest | undefined;
  private lastMutationId: number;
  /** The writes whose sync has failed. The next worker may recover one, unless a later write is saved. */
  private readonly unsyncedRequestKeys = new Set<string>();
  private verdictCount = 0;
  private outputs: Output[] = [];
  private state: SharedState;
  private changedState: Partial<SharedState> = {};
  /** Once it is set, no further request runs, so no tab's token can sign in again. */
  private closure: ClosedMessage | undefined;
  /** `activeRequest` did not fit. It stays unanswered, so that its tab sends it to the next worker. */
  private isRecoveryDue = false;

  constructor(
    private readonly device: HubDevice,
    private readonly receipts: HubReceipts,
    private readonly host: Host,
    private readonly options: WorkerOptions,
  ) {
    const recovery = (this.recovery = host.recovery);
    const status = this.readStatus();
    if (!status) throw new Error('the status of the store cannot be read');
    this.lastMutationId = status.last_mutation_id;
    const isSignedOut = status.connection === 'signed_out';
    const token = isSignedOut ? undefined : options.settings.token;
    this.state = {
      storeId: device.getStoreId(),
      confirmations: [],
      verdictVersion: options.ownerId,
      settings: { ...options.settings, token },
      status: convertStatus(status, 0),
      rejections: [],
    };
    if (options.isTakeover && token !== undefined) {
      this.queue.push({ clientId: HUB_CLIENT_ID, id: 0, operation: { op: 'set_token', token } });
    }
    if (recovery.queries.length > 0) {
      this.subscriptions.set(RECOVERY_CLIENT_ID, new Map());
      for (const query of recovery.queries) {
        this.queue.push({
          clientId: RECOVERY_CLIENT_ID,
          id: 0,
          operation: { op: 'subscribe', ...query },
        });
      }
      setTimeout(() => this.removeClient(RECOVERY_CLIENT_ID), RECOVERY_CLIENT_LIFETIME_MS);
    }
    this.driver = host.createDriver(() => this.finishInput());
    this.channel = host.createChannel(getChannelName(options.name));
    this.channel.onmessage = (event: MessageEvent<TabMessage>) => this.receiveMessage(event.data);
    this.finishInput();
    this.announceOwner();
  }

  private announceOwner(): void {
    const { ownerId, version } = this.options;
    this.postMessage({ type: 'owner', ownerId, version, sentAtMs: Date.now(), state: this.state });
  }

  private postMessage(message: OwnerMessage | ClosedMessage): void {
    this.channel.postMessage(message);
  }

  private receiveMessage(message: TabMessage): void {
    if (message.type === 'discover') return this.announceOwner();
    if (message.type !== 'requests' || message.ownerId !== this.options.ownerId) return;
    const { clientId } = message;
    if (!this.subscriptions.has(clientId)) {
      this.subscriptions.set(clientId, new Map());
      this.host.watchClient(clientId, () => this.removeClient(clientId));
    }
    for (const request of message.requests) this.queue.push({ ...request, clientId });
    this.finishInput();
  }

  private removeClient(clientId: string): void {
    const targets = this.subscriptions.get(clientId)?.values() ?? [];
    this.subscriptions.delete(clientId);
    for (const target of targets) this.queueUnsubscribe(clientId, target);
    this.finishInput();
  }

  private queueUnsubscribe(clientId: string, target: QueryTarget): void {
    const operation = { op: 'unsubscribe', ...target } as const;
    this.queue.push({ clientId, id: 0, operation });
  }

  private finishInput(): void {
    this.takeOutputs();
    while (!this.activeRequest && !this.closure && (this.activeRequest = this.queue.shift())) {
      const request = this.activeRequest;
      this.startRequest(request);
      this.takeOutputs();
      if (request.isRestoration && request.operation.op === 'subscribe')
        this.restoreResult(request);
    }
    this.driver.performActions();
    this.takeOutputs();
    this.updateStatus(0);
    this.updateConfirmations();
    const basis = this.device.getBasis();
    if (basis !== this.state.basis) this.updateState({ basis });
    const { outputs, changedState: state } = this;
    if (outputs.length > 0 || Object.keys(state).length > 0) {
      [this.outputs, this.changedState] = [[], {}];
      const { ownerId } = this.options;
      this.postMessage({ type: 'outputs', ownerId, sentAtMs: Date.now(), outputs, state });
    }
    if (this.device.takeSpaceShortage() && this.recovery.isAllowed() && !this.isRecoveryDue) {
      this.recovery.fileName = 'store-confirmed';
      this.isRecoveryDue = true;
    }
    if (this.closure) {
      this.postMessage(this.closure);
      this.host.close();
    } else if (this.isRecoveryDue) {
      const targets = [...this.subscriptions.values()].flatMap((own) => [...own]);
      this.recovery.queries = [...new Map(targets).values()];
      this.recovery.start();
    }
  }

  /**
   * A derived query is `loading` until the device has scanned its parent. A tab that already shows
   * its rows gets the response and the end of the scan in one message, and so keeps them.
   */
  private restoreResult({ clientId, id }: QueuedRequest): void {
    const deadlineMs = performance.now() + RESTORE_TIMEOUT_MS;
    const results = this.outputs.map((output) =>
      'response' in output && output.clientId === clientId && output.requestId === id
        ? output.response.result
        : undefined,
    );
    const queryId = results.find((result) => result)?.queryId;
    const isLoading = () =>
      this.outputs
        .flatMap((output) =>
          'changes' in output
            ? output.changes
            : 'response' in output
              ? (output.response.result ?? [])
              : [],
        )
        .filter((change) => change.queryId === queryId)
        .at(-1)?.state.status === 'loading';
    while (this.device.getDeadline() === 0 && performance.now() < deadlineMs && isLoading()) {
      this.device.handleTimeout();
      this.takeOutputs();
    }
  }

  private findWrite(key: WriteKey): Response {
    if (this.unsyncedRequestKeys.has(key.requestKey)) {
      return { error: createUnknownOutcome(key, 'the disk has not confirmed or erased it') };
    }
    try {
      const mutationId = this.receipts.findMutationId(key, this.lastMutationId);
      if (mutationId !== undefined) return mutationId ? { mutation_id: mutationId } : {};
      return { error: createUnknownOutcome(key, 'its receipt was evicted or overwritten') };
    } catch (error) {
      return { error: createUnknownOutcome(key, String(error)) };
    }
  }

  /** Returns the response to the request if the device must not run it. */
  private prepareWrite({ clientId, id, retryKey }: QueuedRequest): Response | undefined {
    const earlier = retryKey && this.findWrite(retryKey);
    if (earlier?.error ?? earlier?.mutation_id) return earlier;
    try {
      while (!this.receipts.writeRecord(getRequestKey(clientId, id), this.lastMutationId + 1)) {
        if (this.device.freeDiskSpace()) continue;
        return { error: { code: 'store_full', message: 'the disk is full; nothing was saved' } };
      }
    } catch (error) {
      if (!(error instanceof DOMException)) throw error;
      return { error: { code: 'store_failed', message: String(error) } };
    }
  }

  private isSettingFixed({ op }: Operation): boolean {
    const { settings, status } = this.state;
    if (op === 'set_online') return settings.isOnline !== undefined;
    return (
      op === 'set_token' && (settings.token !== undefined || status.connection === 'signed_out')
    );
  }

  private startRequest(request: QueuedRequest): void {
    const { clientId, id, operation } = request;
    if (request.isRestoration && this.isSettingFixed(operation)) {
      this.activeRequest = undefined;
      this.outputs.push({ clientId, requestId: id, response: {} });
      return;
    } else if (operation.op === 'mutate') {
      const response = this.prepareWrite(request);
      if (response) return this.finishRequest(response);
    } else if (operation.op === 'add_attachment') {
      const { draft_id: draftId, offset, bytes, has_more: hasMore } = operation;
      return this.device.addAttachment(draftId, offset, bytes, !hasMore);
    } else if (operation.op === 'find_write') {
      return this.finishRequest(this.findWrite(operation.key));
    } else if (operation.op === 'prepare_deletion') {
      this.updateStatus(0);
      const { pendingWriteCount, rejectionCount, pendingUploadCount } = this.state.status;
      if (pendingWriteCount + rejectionCount + pendingUploadCount > 0) {
        const message = `the store has ${pendingWriteCount} undecided writes, ${rejectionCount} unacknowledged rejections and ${pendingUploadCount} unsent attachments; nothing was deleted`;
        return this.finishRequest({ error: { code: 'store_has_writes', message } });
      }
      this.closure = { type: 'closed', code: 'store_deleted' };
      return this.finishRequest({});
    } else if (operation.op === 'unsubscribe' && id !== 0) {
      // The device counts subscribers, so a client may end only a subscription that it has.
      if (!this.subscriptions.get(clientId)?.delete(getTargetKey(operation))) {
        return this.finishRequest({});
      }
    }
    this.device.handleRequest(JSON.stringify(operation));
  }

  private takeOutputs(): void {
    this.device.deferEviction(this.recovery.isAllowed());
    for (const text of this.device.takeOutputs()) {
      const line = JSON.parse(text) as Line;
      if (line.event === undefined) {
        const { attachment, ...response } = line;
        const bytes = this.device.takeBytes();
        this.finishRequest({
          ...response,
          ...(attachment && { attachment: convertAttachment(attachment) }),
          bytes,
        });
      } else if (line.event === 'attachment') {
        this.outputs.push({ attachment: convertAttachment(line.attachment) });
      } else if (line.event === 'notification') {
        this.outputs.push({ changes: [line.change] });
      } else if (line.event === 'replay') {
        this.updateStatus(line.mutation_count);
      } else if (line.event === 'verdict') {
        this.updateState({ verdictVersion: `${this.options.ownerId} ${++this.verdictCount}` });
      } else if (line.event === 'rejection_withdrawn') {
        this.updateState({ rejections: this.getOtherRejections(line.mutation_id) });
      } else if (line.event === 'rejection') {
        const { mutation_id: mutationId, mutation, args, code, reason } = line;
        const rejection = { mutationId, mutation, arguments: args, code, reason };
        this.updateState({ rejections: [...this.getOtherRejections(mutationId), rejection] });
      }
    }
  }

  private finishRequest(response: Response): void {
    if (!this.activeRequest) throw new Error('the device answered a request that was not made');
    const { clientId, id, operation } = this.activeRequest;
    // The store is marked as signed out before its rows are erased, which can fail.
    const isSignedOut =
      operation.op === 'sign_out' &&
      ((response.error && this.readStatus()?.connection) ?? 'signed_out') === 'signed_out';
    // A file can be larger than all cached rows, so they do not give way to it.
    const mayRecover = clientId !== HUB_CLIENT_ID && operation.op !== 'add_attachment';
    // The next worker finishes an erasure when it opens the store.
    if (mayRecover && !this.closure && this.recovery.canRecover(response.error)) {
      this.recovery.fileName = isSignedOut ? 'store-confirmed' : 'store';
      this.isRecoveryDue = true;
      return;
    }
    if (isSignedOut) this.closure = { type: 'closed', code: 'signed_out' };
    if (response.error?.code === 'write_outcome_unknown' && !response.error.writeKey) {
      const [requestKey, { storeId }] = [getRequestKey(clientId, id), this.state];
      const key: WriteKey = { requestKey, storeId, baseId: this.lastMutationId };
      response = { error: createUnknownOutcome(key, response.error.message) };
      this.unsyncedRequestKeys.add(requestKey);
    }
    this.activeRequest = undefined;
    this.outputs.push({ clientId, requestId: id, response });
    // eslint-disable-next-line @typescript-eslint/only-throw-error -- it fails the opening
    if (response.error && clientId === HUB_CLIENT_ID) throw response.error;
    if (response.error) return;
    if ((response.mutation_id ?? 0) > this.lastMutationId) this.unsyncedRequestKeys.clear();
    this.lastMutationId = Math.max(this.lastMutationId, response.mutation_id ?? 0);
    if (operation.op === 'mutate') {
      this.recovery.recordSavedWrite();
    } else if (operation.op === 'subscribe') {
      const { query, args, is_preload } = operation;
      const target = { query, args, is_preload };
      const targets = this.subscriptions.get(clientId);
      if (targets) targets.set(getTargetKey(target), target);
      else this.queueUnsubscribe(clientId, target);
    } else if (operation.op === 'set_online') {
      this.updateState({ settings: { ...this.state.settings, isOnline: operation.online } });
    } else if (operation.op === 'set_token') {
      this.updateState({ settings: { ...this.state.settings, token: operation.token } });
    } else if (operation.op === 'acknowledge_rejection') {
      this.updateState({ rejections: this.getOtherRejections(operation.mutation_id) });
    }
  }

  private getOtherRejections(mutationId: number) {
    return this.state.rejections.filter((rejection) => rejection.mutationId !== mutationId);
  }

  private readStatus(): DeviceStatus | null {
    return JSON.parse(this.device.getStatus() ?? 'null') as DeviceStatus | null;
  }

  private updateStatus(addedReplayCount: number): void {
    const [previous, deviceStatus] = [this.state.status, this.readStatus()];
    if (!deviceStatus) return;
    const status = convertStatus(deviceStatus, previous.replayedWriteCount + addedReplayCount);
    if (JSON.stringify(status) !== JSON.stringify(previous)) this.updateState({ status });
  }

  private updateConfirmations(): void {
    const json = this.device.getConfirmations();
    if (json === JSON.stringify(this.state.confirmations)) return;
    this.updateState({ confirmations: JSON.parse(json) as Confirmations });
  }

  private updateState(state: Partial<SharedState>): void {
    this.state = { ...this.state, ...state };
    this.changedState = { ...this.changedState, ...state };
  }
}

function getTargetKey({ query, args, is_preload }: QueryTarget): string {
  return JSON.stringify([query, args, is_preload]);
}

function convertAttachment({ transferred_size, ...status }: DeviceAttachment): AttachmentStatus {
  return { ...status, transferredSize: transferred_size };
}

function convertStatus(status: DeviceStatus, replayedWriteCount: number): StoreStatus {
  const { connection, last_error: lastError, pending_write_count: pendingWriteCount } = status;
  const blocked = status.blocked_write;
  return {
    connection,
    lastError,
    lastMutationId: status.last_mutation_id,
    pendingWriteCount,
    blockedWrite: blocked && {
      mutationId: blocked.mutation_id,
      code: blocked.code,
      reason: blocked.reason,
    },
    rejectionCount: status.rejection_count,
    pendingUploadCount: status.pending_upload_count,
    pendingUploadSize: status.pending_upload_size,
    isSynced: status.is_synced,
    replayedWriteCount,
    downloads: status.downloads,
  };
}
