import { useQuery } from '@muster/web/react';
import { type ReactNode, useState } from 'react';

import { queries } from '../generated.ts';
import { Checklist } from './Checklist.tsx';
import type { Job } from './job.ts';
import { Notes } from './Notes.tsx';
import { Parts } from './Parts.tsx';
import { Photos } from './Photos.tsx';

const TABS = { Checklist, Notes, Parts, Photos };

/** A job's checklist, notes, parts and photos. */
export function JobRecords({ job }: { job: Job }): ReactNode {
  const [tab, setTab] = useState('Checklist');
  const tasks = useQuery(queries.myJobTasks).rows.filter((task) => task.job_id === job.id);
  return (
    <>
      <div className="tabs" role="tablist">
        {Object.keys(TABS).map((name) => (
          <button key={name} role="tab" aria-selected={name === tab} onClick={() => setTab(name)}>
            {name}
            {name === 'Checklist' && tasks.length > 0 && (
              <small>
                {tasks.filter((task) => task.completed_at).length}/{tasks.length}
              </small>
            )}
          </button>
        ))}
      </div>
      {Object.entries(TABS).map(([name, Tab]) => (
        <div key={name} role="tabpanel" hidden={name !== tab}>
          <Tab job={job} />
        </div>
      ))}
    </>
  );
}
