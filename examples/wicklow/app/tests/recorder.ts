/** Records every state of the DOM, and finds the states that the guarantees forbid. */

import type { BrowserContext, Page } from '@playwright/test';

export interface ScreenState {
  /** The class of the job list's freshness label; `null` on another screen. */
  readonly listStatus: string | null;
  readonly hasProgressBar?: boolean;
  /** Each job's status, by id, in list order. */
  readonly jobs: Record<string, string>;
  /** The open job's id, with its tasks' marks and its notes' texts, by id. */
  readonly details: { readonly jobId: string; readonly entries: Record<string, string> } | null;
}

/** Runs in the page. An observer sees each DOM before the browser can paint it. */
function observeScreen(): void {
  const { reportState } = window as unknown as { reportState: (state: ScreenState) => void };
  const readValues = (name: string, read: (element: HTMLElement) => string | null | undefined) =>
    Array.from(document.querySelectorAll<HTMLElement>(`[data-${name}]`), (element) => [
      element.dataset[name],
      read(element),
    ]) as [string, string][];
  new MutationObserver(() => {
    const jobId = document.querySelector<HTMLElement>('[data-job][aria-current=true]')?.dataset.job;
    const entries = Object.fromEntries([
      ...readValues('task', (element) => element.ariaChecked),
      ...readValues('note', (element) => element.textContent),
    ]);
    reportState({
      listStatus: document.querySelector('[aria-label="My jobs"] .freshness')?.classList[1] ?? null,
      jobs: Object.fromEntries(readValues('job', (element) => element.dataset.status)),
      hasProgressBar: document.querySelector('progress') !== null,
      details: jobId ? { jobId, entries } : null,
    });
  }).observe(document, { subtree: true, childList: true, attributes: true, characterData: true });
}

export class Recorder {
  private readonly statesByPage = new Map<Page, ScreenState[]>();

  readonly attach = async (context: BrowserContext): Promise<void> => {
    await context.exposeBinding('reportState', ({ page }, state: ScreenState) => {
      if (!this.statesByPage.has(page)) this.statesByPage.set(page, []);
      this.statesByPage.get(page)?.push(state);
    });
    await context.addInitScript(observeScreen);
  };

  /** The states of `pages`, which were open one after another. */
  getStates(...pages: Page[]): ScreenState[] {
    return pages.flatMap((page) => this.statesByPage.get(page) ?? []);
  }
}

/** The ids whose value came back after it had changed or had gone. */
function findFlickers(history: Record<string, string>[]): string[] {
  return [...new Set(history.flatMap(Object.keys))].filter((id) => {
    const values = history.map((record) => record[id]);
    const changes = values.filter((value, index) => value !== values[index - 1]);
    return new Set(changes).size < changes.length;
  });
}

/**
 * For a history in which the technician always has a job and nothing is undone. `revokedIds` were
 * reassigned while the list was stale, from state `revokedIndex` on.
 */
export function findViolations(
  states: ScreenState[],
  { revokedIds = [] as string[], revokedIndex = 0 } = {},
): string[] {
  const firstIndex = states.findIndex((state) => state.listStatus === 'current');
  if (firstIndex < 0) return ['the list was never current'];
  const lists = states.slice(firstIndex).filter((state) => state.listStatus !== null);
  const details = lists.flatMap((state) => state.details ?? []);
  const flickers = [...new Set(details.map(({ jobId }) => jobId))]
    .map((id) => details.filter(({ jobId }) => jobId === id).map(({ entries }) => entries))
    .concat([lists.map((state) => state.jobs)])
    .flatMap(findFlickers);
  const currentLists = states.slice(revokedIndex).filter((state) => state.listStatus === 'current');
  const ghosts = revokedIds.filter((id) => currentLists.some((state) => id in state.jobs));
  const isEmptied = lists.some((state) => Object.keys(state.jobs).length === 0);
  return [
    ...ghosts.map((id) => `ghost ${id}`),
    ...flickers.map((id) => `flicker ${id}`),
    ...(isEmptied ? ['emptied list'] : []),
  ];
}
