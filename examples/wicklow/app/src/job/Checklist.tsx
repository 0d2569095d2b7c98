import { useQuery } from '@muster/web/react';
import { Check } from 'lucide-react';

import { Form } from '../components/forms.tsx';
import { ListEnd, PendingMark } from '../components/labels.tsx';
import { formatQuantity } from '../format.ts';
import { mutations, queries } from '../generated.ts';
import { type Job, useJobWrite } from './job.ts';

export function Checklist({ job }: { job: Job }) {
  const result = useQuery(queries.myOpenJobTasks);
  const write = useJobWrite(job);
  const tasks = result.rows.filter((task) => task.job_id === job.id);
  const isStarted = job.status === 'in_progress';
  return (
    <div className="card">
      {tasks.map((task) => (
        <Form
          key={task.$key}
          className="entry task"
          onSave={({ reading }) =>
            write(mutations.completeTask, {
              task_id: task.id!,
              reading: reading || null,
              occurred_at: new Date(),
            })
          }
        >
          <button
            role="checkbox"
            aria-label={task.label}
            aria-checked={Boolean(task.completed_at)}
            disabled={!isStarted || Boolean(task.completed_at)}
            data-task={task.id}
          >
            <Check />
          </button>
          <span className="grow">
            {task.label} {!task.is_required && <small>optional</small>}
          </span>
          <PendingMark row={task} />
          {task.reading && <small>Reading {formatQuantity(task.reading)}</small>}
          {isStarted && !task.completed_at && (
            <input
              name="reading"
              type="number"
              step="0.001"
              min="-999999999"
              max="999999999"
              placeholder="Reading"
              aria-label="Reading"
            />
          )}
        </Form>
      ))}
      <ListEnd result={result} count={tasks.length}>
        No checklist
      </ListEnd>
    </div>
  );
}
