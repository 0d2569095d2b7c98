import { type LoadedAttachment, useAttachment } from '@muster/web/react';
import { type ReactNode, useState } from 'react';

import { useApp } from '../context.ts';

function describeMissingImage(image: LoadedAttachment | undefined): string {
  if (image?.state === 'not_uploaded') return 'Not sent yet by the tablet that took it';
  if (image?.state === 'damaged') return 'This picture is damaged';
  if (image?.state === 'denied') return 'This picture is not available';
  return `Loading${formatProgress(image)}`;
}

function formatProgress(image: LoadedAttachment | undefined): string {
  return image?.size ? ` ${Math.floor((100 * image.transferredSize) / image.size)}%` : '';
}

/** An attachment has no media type, so the file is a PNG of the decoded picture. */
async function downloadImage(url: string, label: string): Promise<void> {
  const bitmap = await createImageBitmap(await (await fetch(url)).blob());
  const canvas = new OffscreenCanvas(bitmap.width, bitmap.height);
  canvas.getContext('2d')!.drawImage(bitmap, 0, 0);
  const href = URL.createObjectURL(await canvas.convertToBlob());
  Object.assign(document.createElement('a'), { href, download: `${label}.png` }).click();
  URL.revokeObjectURL(href);
}

function ImageViewer(props: { url: string; label: string; onClose: () => void }): ReactNode {
  const { url, label, onClose } = props;
  const { showToast } = useApp();
  const saveFile = () => void downloadImage(url, label).catch(showToast).finally(onClose);
  return (
    <dialog className="viewer" ref={(dialog) => dialog?.showModal()} onClose={onClose}>
      <img src={url} alt={label} />
      <div className="actions">
        <button type="button" className="primary" onClick={onClose}>
          Close
        </button>
        <button type="button" onClick={saveFile}>
          Save as a file
        </button>
      </div>
    </dialog>
  );
}

/** A photo or signature, which a tap enlarges. */
export function StoredImage({
  hash,
  label,
}: {
  hash: string | undefined;
  label: string;
}): ReactNode {
  const image = useAttachment(hash);
  const [isEnlarged, setIsEnlarged] = useState(false);
  if (!image?.url) return <small className="image">{describeMissingImage(image)}</small>;
  return (
    <>
      <button type="button" className="image" onClick={() => setIsEnlarged(true)}>
        <img src={image.url} alt={label} />
        {image.state === 'uploading' && <small>To send{formatProgress(image)}</small>}
      </button>
      {isEnlarged && (
        <ImageViewer url={image.url} label={label} onClose={() => setIsEnlarged(false)} />
      )}
    </>
  );
}
