import type { RowOf } from '@muster/web';

import { formatJobNumber } from '../format.ts';
import type { queries } from '../generated.ts';
import { useWrite } from '../writes.ts';

export type Job = RowOf<typeof queries.myOpenJobDetails>;

export function useJobWrite(job: Job) {
  return useWrite(`${formatJobNumber(job.job_number)} ${job.title}`);
}
