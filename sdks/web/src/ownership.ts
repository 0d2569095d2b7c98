import type { ErrorFields } from './errors.js';
import { getChannelName, type WorkerOptions } from './messages.js';

/**
 * Queues this tab for the store's lock, and runs the worker while the tab has it, until `signal`
 * aborts. A frozen tab's worker does not run, so the tab leaves the queue until it resumes.
 */
export function competeForStore(
  name: string,
  getOptions: () => WorkerOptions,
  onError: (error: ErrorFields) => void,
  signal: AbortSignal,
): void {
  let attempt = new AbortController();
  const requestLock = () => {
    attempt.abort();
    attempt = new AbortController();
    const options = { signal: attempt.signal };
    navigator.locks
      .request(getChannelName(name), options, () =>
        runWorker(getOptions(), onError, options.signal),
      )
      .catch((error: unknown) => {
        if (!options.signal.aborted) onError({ code: 'worker_failed', message: String(error) });
      });
  };
  const releaseLock = () => attempt.abort();
  signal.addEventListener('abort', releaseLock);
  document.addEventListener('freeze', releaseLock, { signal });
  document.addEventListener('resume', requestLock, { signal });
  requestLock();
}

async function runWorker(
  options: WorkerOptions,
  onError: (error: ErrorFields) => void,
  signal: AbortSignal,
): Promise<void> {
  if (signal.aborted) return;
  // Bundlers recognize exactly this form.
  const worker = new Worker(new URL('./worker/main.js', import.meta.url), { type: 'module' });
  worker.onmessage = (event: MessageEvent<ErrorFields>) => onError(event.data);
  worker.onerror = (event) =>
    onError({ code: 'worker_failed', message: event.message || 'the worker could not be loaded' });
  worker.postMessage(options);
  // The module is compiled while the worker starts and acquires its files.
  const moduleUrl = new URL('../wasm/dist/muster_wasm_bg.wasm', import.meta.url);
  WebAssembly.compileStreaming(fetch(moduleUrl)).then(
    (module) => worker.postMessage(module),
    (error: unknown) => {
      const message = `${moduleUrl} could not be loaded: ${String(error)}`;
      if (!signal.aborted) onError({ code: 'worker_failed', message });
    },
  );
  await waitForAbort(signal);
  worker.terminate();
}

export function waitForAbort(signal: AbortSignal): Promise<unknown> {
  return new Promise((resolve) => signal.addEventListener('abort', resolve));
}
