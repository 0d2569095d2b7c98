import { type PointerEvent, type ReactNode, useRef, useState } from 'react';

import { type Fields, Form } from '../components/forms.tsx';
import { useApp } from '../context.ts';

const NAME_LENGTH_MAX = 200;

/** Extends the current path to the pointer. The canvas can be displayed below its own size. */
function drawToPointer(event: PointerEvent<HTMLCanvasElement>, isNewStroke: boolean): void {
  const canvas = event.currentTarget;
  const context = canvas.getContext('2d')!;
  const bounds = canvas.getBoundingClientRect();
  const scale = canvas.width / bounds.width;
  if (isNewStroke) context.beginPath();
  Object.assign(context, { lineWidth: 3, lineCap: 'round', lineJoin: 'round' });
  context.lineTo((event.clientX - bounds.left) * scale, (event.clientY - bounds.top) * scale);
  context.stroke();
}

export function SignatureForm(props: {
  onSave: (image: Blob, signerName: string) => Promise<boolean>;
  onClose: () => void;
}): ReactNode {
  const { showToast } = useApp();
  const canvas = useRef<HTMLCanvasElement>(null);
  const [hasStroke, setHasStroke] = useState(false);
  const saveSignature = async ({ signerName }: Fields): Promise<boolean> => {
    const image = await new Promise<Blob | null>((resolve) => canvas.current!.toBlob(resolve));
    if (!image) showToast({ message: 'The signature was not saved. Try again.' });
    return image !== null && props.onSave(image, signerName!.trim());
  };
  const clearCanvas = () => {
    canvas.current!.getContext('2d')!.reset();
    setHasStroke(false);
  };
  return (
    <Form onSave={saveSignature} onSaved={props.onClose}>
      <label>
        Signed by
        <input name="signerName" required pattern=".*\S.*" maxLength={NAME_LENGTH_MAX} />
      </label>
      <canvas
        ref={canvas}
        className="signature"
        aria-label="Signature pad"
        width={720}
        height={240}
        onPointerDown={(event) => {
          event.currentTarget.setPointerCapture(event.pointerId);
          drawToPointer(event, true);
        }}
        onPointerMove={(event) => {
          if (!event.currentTarget.hasPointerCapture(event.pointerId)) return;
          drawToPointer(event, false);
          setHasStroke(true);
        }}
      />
      <div className="actions">
        <button className="primary" disabled={!hasStroke}>
          Save signature
        </button>
        <button type="button" onClick={clearCanvas}>
          Clear
        </button>
        <button type="button" onClick={props.onClose}>
          Cancel
        </button>
      </div>
    </Form>
  );
}
