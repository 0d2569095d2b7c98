import type { ReactNode } from 'react';

import {
  DiscardButton,
  type Fields,
  Form,
  TEXT_LENGTH_MAX,
  VisibilityCheckbox,
} from '../components/forms.tsx';
import { useApp } from '../context.ts';
import { mutations } from '../generated.ts';
import { createNoteArguments, useWrite } from '../writes.ts';
import type { OrphanedDraft, SignatureDraft } from './drafts.ts';
import { SignatureForm } from './SignatureForm.tsx';

export function DraftCard({ draft }: { draft: OrphanedDraft }): ReactNode {
  const { jobId, jobLabel, text, discard } = draft;
  const write = useWrite({ jobId, jobLabel });
  const { localState, showToast } = useApp();
  if (draft.signature) {
    const setSignature = (signature?: SignatureDraft) =>
      signature ? void localState.setValue(draft.key, signature).catch(showToast) : discard();
    return (
      <div className="card draft">
        <strong className="entry">{jobLabel}</strong>
        <SignatureForm
          target={{ jobId, jobLabel }}
          draft={draft.signature}
          setDraft={setSignature}
        />
      </div>
    );
  }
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
