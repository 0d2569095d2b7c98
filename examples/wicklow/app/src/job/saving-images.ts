/** The pictures that this tab has not yet stored. They are lost if it closes. */

import { useSyncExternalStore } from 'react';

import { formatCount } from '../format.ts';

const listeners = new Set<() => void>();
/** One element for each picture. */
const savingJobIds: string[] = [];

function confirmUnload(event: BeforeUnloadEvent): void {
  event.preventDefault();
}

function publishChange(): void {
  if (savingJobIds.length > 0) addEventListener('beforeunload', confirmUnload);
  else removeEventListener('beforeunload', confirmUnload);
  listeners.forEach((listener) => listener());
}

function subscribe(listener: () => void): () => void {
  listeners.add(listener);
  return () => listeners.delete(listener);
}

/** Counts a picture of the job `jobId` until `saving` settles. */
export function trackSavingImage<Result>(jobId: string, saving: Promise<Result>): Promise<Result> {
  savingJobIds.push(jobId);
  publishChange();
  return saving.finally(() => {
    savingJobIds.splice(savingJobIds.indexOf(jobId), 1);
    publishChange();
  });
}

/** Without `jobId`, it counts the pictures of all jobs. */
export function countSavingImages(jobId?: string): number {
  return savingJobIds.filter((id) => id === (jobId ?? id)).length;
}

/** Empty if no picture is being saved. */
export function useSavingMessage(jobId?: string): string {
  const count = useSyncExternalStore(subscribe, () => countSavingImages(jobId));
  return count > 0 ? `Saving ${formatCount(count, 'picture')}: keep the app open` : '';
}
