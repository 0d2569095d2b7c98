import { useClient } from '@muster/web/react';
import type { ReactNode } from 'react';

import { type Fields, Form, TEXT_LENGTH_MAX, VisibilityCheckbox } from '../components/forms.tsx';
import { Badge } from '../components/labels.tsx';
import { StoredImage } from '../components/StoredImage.tsx';
import { useApp } from '../context.ts';
import { mutations } from '../generated.ts';
import {
  type RejectedWork,
  replaceDismissal,
  undoDismissal,
  useRejectedWork,
} from '../rejections.ts';
import { createNoteArguments, useWrite } from '../writes.ts';

export function RejectionsScreen(): ReactNode {
  const rejectedWork = useRejectedWork();
  return (
    <main className="page">
      <header className="list-header">
        <h1>Rejected work</h1>
      </header>
      {rejectedWork.map((work) => (
        <RejectionCard key={work.jobId} work={work} />
      ))}
      {rejectedWork.length === 0 && <p className="placeholder">None of your work was rejected</p>}
    </main>
  );
}

function RejectionCard({ work }: { work: RejectedWork }): ReactNode {
  const { jobId, jobLabel, writes, acceptsNote } = work;
  const client = useClient();
  const { localState, showToast } = useApp();
  const write = useWrite({ jobId, jobLabel });
  // A note holds no picture, so the rejections of pictures stay.
  const textWrites = writes.filter(({ hash }) => !hash);
  const summary = textWrites
    .map(({ label, text }) => (text ? `${label}: ${text}` : label))
    .join('\n');
  const mutationIds = writes.map(({ mutationId }) => mutationId);
  const hideCard = (): Promise<void> => replaceDismissal(client, localState, mutationIds);
  const undo = (): Promise<void> => undoDismissal(localState, mutationIds).catch(showToast);
  const isTooLong = summary.length > TEXT_LENGTH_MAX;
  const canSaveNote = acceptsNote && textWrites.length > 0 && !isTooLong;
  const saveNote = async ({ isVisible }: Fields): Promise<boolean> => {
    const isSaved = await write(
      mutations.createNote,
      createNoteArguments(jobId, summary, Boolean(isVisible)),
    );
    if (!isSaved) return false;
    await Promise.all(
      textWrites.map(({ mutationId }) => client.acknowledgeRejection(mutationId)),
    ).catch(showToast);
    return true;
  };
  return (
    <Form className="form card rejection" onSave={saveNote}>
      <div>
        <strong>{jobLabel}</strong>
        <p>
          <small>{[...new Set(writes.map(({ explanation }) => explanation))].join(' ')}</small>
        </p>
      </div>
      <ul>
        {writes.map(({ mutationId, label, text, hash, isCustomerVisible }) => (
          <li key={mutationId}>
            <span>
              {label} {isCustomerVisible && <Badge value="customer_can_see" />}
            </span>
            {text && <blockquote className="text">{text}</blockquote>}
            {hash && <StoredImage hash={hash} label={label} />}
          </li>
        ))}
      </ul>
      {acceptsNote && isTooLong && (
        <small>This text is too long for a note. Copy it instead.</small>
      )}
      <div className="actions">
        {/* A note is accepted on any job of the region, whoever has the job now. */}
        {canSaveNote && <button className="primary">Save as a note</button>}
        <button
          type="button"
          onClick={() => void navigator.clipboard.writeText(summary).catch(showToast)}
        >
          Copy text
        </button>
        <button
          type="button"
          onClick={() =>
            void hideCard().then(() => showToast({ message: 'Work dismissed', undo }), showToast)
          }
        >
          Dismiss
        </button>
        {canSaveNote && (
          <VisibilityCheckbox
            name="isVisible"
            defaultChecked={textWrites.every(({ isCustomerVisible }) => isCustomerVisible)}
          />
        )}
      </div>
    </Form>
  );
}
