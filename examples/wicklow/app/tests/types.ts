/** Checked by tsc and never run: each marked line must be a compile error. */

import type { Client } from '@muster/web';
import { useQuery } from '@muster/web/react';

import { mutations, queries } from '../src/generated.ts';

export async function writeWrongly(client: Client): Promise<void> {
  await client.mutate(mutations.holdJob, { job_id: '', hold_reason: '' });
  // @ts-expect-error: an argument is missing
  await client.mutate(mutations.holdJob, { job_id: '' });
  // @ts-expect-error: an argument has the wrong type
  await client.mutate(mutations.holdJob, { job_id: 1, hold_reason: '' });
  // @ts-expect-error: a claim is not an argument
  await client.mutate(mutations.claimJob, { job_id: '', technician_id: 1 });
  // @ts-expect-error: a query is not a mutation
  await client.mutate(queries.myProfile, {});
}

export function useWrongly(): unknown[] {
  // @ts-expect-error: the arguments are missing
  useQuery(queries.storedSite);
  // @ts-expect-error: the query has no arguments
  useQuery(queries.myProfile, { id: 1 });
  return useQuery(queries.myOpenJobDetails).rows.map((job) => [
    job.$isPending || (job.job_number satisfies bigint),
    // @ts-expect-error: a pending row's value may be unknown
    job.job_number satisfies bigint,
    // @ts-expect-error: the column is not selected
    job.resolution as unknown,
  ]);
}
