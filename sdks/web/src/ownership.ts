import type { ErrorFields } from './errors.js';
import {
  getChannelName,
  type Recovery,
  type WorkerOptions,
  type WorkerReport,
} from './messages.js';
import workerSource from './worker/source.js';

/** A tab gives up when this many of its workers crash within `CRASH_WINDOW_MS`. */
const CRASH_COUNT_MAX = 3;
const CRASH_WINDOW_MS = 60_000;

let workerUrl: string | undefined;
let compilation: Promise<WebAssembly.Module> | undefined;

/** Downloads the module once per page. After that, starting a worker needs no network. */
export function loadModule(): Promise<WebAssembly.Module> {
  const moduleUrl = new URL('../wasm/dist/muster_wasm_bg.wasm', import.meta.url);
  return (compilation ??= WebAssembly.compileStreaming(fetch(moduleUrl)).catch((error: unknown) => {
    compilation = undefined;
    throw new Error(`${moduleUrl} could not be loaded: ${String(error)}`);
  }));
}

/**
 * Queues this tab for the store's lock, and runs the worker while the tab has it, until `signal`
 * aborts. A frozen tab's worker does not run, so the tab leaves the queue until it resumes. After a
 * crash of its worker, the tab queues again.
 *
 * The signal of `prepareWorker` aborts when the tab gives up the lock.
 */
export function competeForStore(
  name: string,
  prepareWorker: (signal: AbortSignal) => Promise<WorkerOptions>,
  onError: (error: ErrorFields) => void,
  signal: AbortSignal,
): void {
  let attempt = new AbortController();
  let crashTimesMs: number[] = [];
  const handleFailure = (error: ErrorFields) => {
    if (error.code !== 'worker_failed') return onError(error);
    const nowMs = performance.now();
    crashTimesMs = [...crashTimesMs.filter((timeMs) => nowMs - timeMs < CRASH_WINDOW_MS), nowMs];
    if (crashTimesMs.length < CRASH_COUNT_MAX) requestLock();
    else onError(error);
  };
  const requestLock = () => {
    attempt.abort();
    attempt = new AbortController();
    const options = { signal: attempt.signal };
    const onFailure = (error: ErrorFields) => {
      if (!options.signal.aborted) handleFailure(error);
    };
    navigator.locks
      .request(getChannelName(name), options, async () => {
        if (options.signal.aborted) return;
        let worker: Worker | undefined;
        const replaceWorker = (recovery?: Recovery) => {
          worker?.terminate();
          if (options.signal.aborted) return;
          const getOptions = async () => ({
            ...(await prepareWorker(options.signal)),
            recovery,
          });
          worker = startWorker(name, getOptions, replaceWorker, onFailure);
        };
        replaceWorker();
        await waitForAbort(options.signal);
        worker?.terminate();
      })
      .catch((error: unknown) => onFailure({ code: 'worker_failed', message: String(error) }));
  };
  const releaseLock = () => attempt.abort();
  signal.addEventListener('abort', releaseLock);
  document.addEventListener('freeze', releaseLock, { signal });
  document.addEventListener('resume', requestLock, { signal });
  requestLock();
}

function startWorker(
  name: string,
  getOptions: () => Promise<WorkerOptions>,
  onRecovery: (recovery: Recovery) => void,
  onFailure: (error: ErrorFields) => void,
): Worker {
  workerUrl ??= URL.createObjectURL(new Blob([workerSource], { type: 'text/javascript' }));
  const worker = new Worker(workerUrl, { type: 'module' });
  worker.onmessage = ({ data }: MessageEvent<WorkerReport>) => {
    if (data !== 'files_acquired') return 'step' in data ? onRecovery(data) : onFailure(data);
    // The previous worker outlives its tab's lock, and can change the settings until it has ended.
    Promise.all([getOptions(), loadModule()])
      .then((message) => worker.postMessage(message))
      .catch((error: Error) => onFailure({ code: 'worker_failed', message: error.message }));
  };
  worker.onerror = (event) => {
    const advice =
      'the worker could not be started; a Content-Security-Policy needs worker-src blob:';
    onFailure({ code: 'worker_failed', message: event.message || advice });
  };
  worker.postMessage(name);
  return worker;
}

export function waitForAbort(signal: AbortSignal): Promise<void> {
  return new Promise((resolve) => {
    if (signal.aborted) resolve();
    signal.addEventListener('abort', () => resolve());
  });
}
