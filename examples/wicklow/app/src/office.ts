/** Calls the company's back end, which is `server/office.ts`. These calls need a network. */

import { useEffect, useState } from 'react';

export interface Technician {
  id: string;
  name: string;
  depot: string;
  jobCount: string;
}

export interface DispatchJob {
  id: string;
  number: string;
  title: string;
  status: string;
  holdReason: string | null;
  site: string;
  scheduledStart: string | null;
}

export interface OfficeApi {
  listTechnicians: (input: object) => Promise<Technician[]>;
  listJobs: (input: { technicianId: string }) => Promise<DispatchJob[]>;
  reassignJobs: (input: {
    jobIds: string[];
    fromId: string;
    toId: string;
  }) => Promise<{ statement: string; rowCount: number }>;
  signIn: (input: { technicianId: string }) => Promise<{ token: string; urls: string[] }>;
}

type Input<Name extends keyof OfficeApi> = Parameters<OfficeApi[Name]>[0];
export type Output<Name extends keyof OfficeApi> = {
  [Key in keyof OfficeApi]: Awaited<ReturnType<OfficeApi[Key]>>;
}[Name];

const TIMEOUT_MS = 10_000;

export async function callOffice<Name extends keyof OfficeApi>(
  name: Name,
  input: Input<Name>,
): Promise<Output<Name>> {
  const headers = { 'content-type': 'application/json' };
  const body = JSON.stringify(input);
  const signal = AbortSignal.timeout(TIMEOUT_MS);
  const explainFailure = (cause: unknown): never => {
    const message = signal.aborted
      ? 'The office did not answer in time.'
      : 'The office cannot be reached.';
    throw new Error(message, { cause });
  };
  const options = { method: 'POST', headers, body, signal };
  const response = await fetch(`/api/${name}`, options).catch(explainFailure);
  const output: unknown = await response.json().catch(explainFailure);
  if (!response.ok) throw new Error((output as { error: string }).error);
  return output as Output<Name>;
}

const POLL_INTERVAL_MS = 2000;

/** Polls a read-only call. A change of `revision` repeats it at once. */
export function useOffice<Name extends keyof OfficeApi>(
  name: Name,
  input: Input<Name>,
  revision?: unknown,
) {
  const [state, setState] = useState<{ output?: Output<Name>; error?: string }>({});
  const json = JSON.stringify(input);
  useEffect(() => {
    let isActive = true;
    let timer: number | undefined;
    // One call at a time, so that an old answer cannot replace a newer one.
    const poll = async (): Promise<void> => {
      const change = await callOffice(name, JSON.parse(json) as Input<Name>).then(
        (output) => ({ output, error: undefined }),
        (error: Error) => ({ error: error.message }),
      );
      if (!isActive) return;
      setState((state) => ({ ...state, ...change }));
      timer = window.setTimeout(() => void poll(), POLL_INTERVAL_MS);
    };
    void poll();
    return () => {
      isActive = false;
      clearTimeout(timer);
    };
  }, [name, json, revision]);
  return state;
}
