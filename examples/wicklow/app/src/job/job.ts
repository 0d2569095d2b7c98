import type { RowOf } from '@muster/web';

import { formatJobNumber } from '../format.ts';
import type { queries } from '../generated.ts';
import { useWrite, type Write, type WriteTarget } from '../writes.ts';

export type OpenJob = RowOf<typeof queries.myOpenJobDetails>;

/** What the parts of a job's screen need. A job that is no longer the technician's is `removed`. */
export interface Job extends Pick<OpenJob, 'id' | 'job_number' | 'title'> {
  status?: OpenJob['status'] | 'removed';
}

export function createJobTarget(job: Job): WriteTarget {
  return { jobId: job.id!, jobLabel: `${formatJobNumber(job.job_number)} ${job.title}` };
}

export function useJobWrite(job: Job): Write {
  return useWrite(createJobTarget(job));
}
