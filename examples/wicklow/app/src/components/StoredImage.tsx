import { type LoadedAttachment, useAttachment } from '@muster/web/react';
import type { ReactNode } from 'react';

function describeMissingImage(image: LoadedAttachment | undefined): string {
  if (image?.state === 'not_uploaded') return 'Not sent yet by the tablet that took it';
  if (image?.state === 'damaged') return 'This picture is damaged';
  if (image?.state === 'denied') return 'This picture is not available';
  return `Loading${formatProgress(image)}`;
}

function formatProgress(image: LoadedAttachment | undefined): string {
  return image?.size ? ` ${Math.floor((100 * image.transferredSize) / image.size)}%` : '';
}

/** A photo or signature, which a tap saves as a file. */
export function StoredImage({
  hash,
  label,
}: {
  hash: string | undefined;
  label: string;
}): ReactNode {
  const image = useAttachment(hash);
  if (!image?.url) return <small className="image">{describeMissingImage(image)}</small>;
  return (
    <a className="image" href={image.url} download={label}>
      <img src={image.url} alt={label} />
      {image.state === 'uploading' && <small>To send{formatProgress(image)}</small>}
    </a>
  );
}
