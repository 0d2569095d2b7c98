import { type PointerEvent, type ReactNode, useLayoutEffect, useRef } from 'react';

import { DiscardButton, Form } from '../components/forms.tsx';
import { useApp } from '../context.ts';
import type { WriteTarget } from '../writes.ts';
import { hasInput, type Point, type SignatureDraft } from './drafts.ts';
import { useAddImage } from './images.ts';
import { trackSavingImage } from './saving-images.ts';

const NAME_LENGTH_MAX = 200;

/** The canvas can be displayed below its own size. */
function getCanvasPoint(event: PointerEvent<HTMLCanvasElement>): Point {
  const bounds = event.currentTarget.getBoundingClientRect();
  const scale = event.currentTarget.width / bounds.width;
  return [(event.clientX - bounds.left) * scale, (event.clientY - bounds.top) * scale];
}

function drawStrokes(canvas: HTMLCanvasElement, strokes: Point[][]): void {
  const context = canvas.getContext('2d')!;
  context.reset();
  Object.assign(context, { lineWidth: 3, lineCap: 'round', lineJoin: 'round' });
  for (const stroke of strokes) {
    context.beginPath();
    for (const point of stroke) context.lineTo(...point);
    context.stroke();
  }
}

export function SignatureForm(props: {
  target: WriteTarget;
  draft: SignatureDraft;
  setDraft: (draft?: SignatureDraft) => void;
}): ReactNode {
  const { target, draft, setDraft } = props;
  const { signerName, strokes } = draft;
  const [{ showToast }, addImage] = [useApp(), useAddImage(target)];
  const canvas = useRef<HTMLCanvasElement>(null);
  /** It joins the draft when the pointer is lifted. */
  const currentStroke = useRef<Point[]>([]);
  const redraw = () => drawStrokes(canvas.current!, [...strokes, currentStroke.current]);
  useLayoutEffect(redraw);
  const finishStroke = () => {
    const stroke = currentStroke.current.splice(0);
    if (stroke.length > 1) setDraft({ signerName, strokes: [...strokes, stroke] });
  };
  const saveSignature = async (): Promise<boolean> => {
    const image = await new Promise<Blob | null>((resolve) => canvas.current!.toBlob(resolve));
    if (!image) showToast({ message: 'The signature was not saved. Try again.' });
    return image !== null && addImage(image, signerName.trim());
  };
  return (
    <Form onSave={() => trackSavingImage(target.jobId, saveSignature())} onSaved={setDraft}>
      <label>
        Signed by
        <input
          required
          pattern=".*\S.*"
          maxLength={NAME_LENGTH_MAX}
          value={signerName}
          onChange={(event) => setDraft({ signerName: event.target.value, strokes })}
        />
      </label>
      <canvas
        ref={canvas}
        className="signature"
        aria-label="Signature pad"
        width={720}
        height={240}
        onPointerDown={(event) => {
          finishStroke();
          event.currentTarget.setPointerCapture(event.pointerId);
          currentStroke.current.push(getCanvasPoint(event));
        }}
        onPointerMove={(event) => {
          if (!event.currentTarget.hasPointerCapture(event.pointerId)) return;
          currentStroke.current.push(getCanvasPoint(event));
          redraw();
        }}
        onPointerUp={finishStroke}
        onPointerCancel={finishStroke}
      />
      <div className="actions">
        <button className="primary" disabled={strokes.length === 0}>
          Save signature
        </button>
        <button type="button" onClick={() => setDraft({ signerName, strokes: [] })}>
          Clear
        </button>
        <DiscardButton
          hasText={hasInput(draft)}
          question="Delete this signature?"
          onDiscard={setDraft}
        >
          Cancel
        </DiscardButton>
      </div>
    </Form>
  );
}
