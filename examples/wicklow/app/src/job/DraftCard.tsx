import type { ReactNode } from 'react';

import {
  DiscardButton,
  type Fields,
  Form,
  TEXT_LENGTH_MAX,
  VisibilityCheckbox,
} from '../components/forms.tsx';
import { mutations } from '../generated.ts';
import { createNoteArguments, useWrite } from '../writes.ts';
import type { OrphanedDraft } from './drafts.ts';

export function DraftCard({ draft }: { draft: OrphanedDraft }): ReactNode {
  const { jobId, jobLabel, text, discard } = draft;
  const write = useWrite({ jobId, jobLabel });
  const saveNote = ({ isVisible }: Fields) =>
    write(mutations.createNote, createNoteArguments(jobId, text, Boolean(isVisible)));
  return (
    <Form className="form card draft" onSave={saveNote} onSaved={discard}>
      <strong>{jobLabel}</strong>
      <blockquote className="text">{text}</blockquote>
      <div className="actions">
        {text.length <= TEXT_LENGTH_MAX && <button className="primary">Save as a note</button>}
        <DiscardButton hasText onDiscard={discard}>
          Delete
        </DiscardButton>
        <VisibilityCheckbox name="isVisible" defaultChecked={draft.isCustomerVisible} />
      </div>
    </Form>
  );
}
