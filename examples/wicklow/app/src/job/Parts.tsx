import type { RowOf } from '@muster/web';
import { useQuery } from '@muster/web/react';
import { useMemo, useState } from 'react';

import { DecimalInput, Form, SearchBox } from '../components/forms.tsx';
import { ListEnd, PendingMark } from '../components/labels.tsx';
import { useApp } from '../context.ts';
import { computeTotal, parseDecimal } from '../decimals.ts';
import { formatAmount, formatUnitPrice, matchesSearch } from '../format.ts';
import { mutations, queries } from '../generated.ts';
import { type Job, useJobWrite } from './job.ts';

type Usage = RowOf<typeof queries.myRecentPartUsage> & { technician_id?: bigint | undefined };

const MATCH_COUNT_MAX = 5;
const QUANTITY_DIGIT_COUNT_MAX = 7;

/** The depot's stock, and the same rows by part id. */
function useDepotStock() {
  const result = useQuery(queries.wholeDepotStock);
  const { rows } = result;
  const parts = useMemo(() => new Map(rows.map((row) => [row.part_id, row])), [rows]);
  return { result, parts };
}

function isOffered(part: RowOf<typeof queries.wholeDepotStock>): boolean {
  return !part.is_discontinued || Number(part.quantity_on_hand) > 0;
}

export function Parts({ job }: { job: Job }) {
  // A removed job's parts leave with it, except the technician's own.
  const isRemoved = job.status === 'removed';
  const result = useQuery(isRemoved ? queries.myRecentPartUsage : queries.myJobPartUsage);
  const { result: stock, parts } = useDepotStock();
  const { session, showToast } = useApp();
  const write = useJobWrite(job);
  const [text, setText] = useState('');
  const removeUsage = async (usage: Usage): Promise<void> => {
    const values = { usage_id: usage.id!, part_id: usage.part_id!, quantity: usage.quantity! };
    const name = parts.get(values.part_id)?.name ?? `Part ${values.part_id}`;
    const undo = () =>
      write(mutations.logPart, { ...values, job_id: job.id!, occurred_at: usage.used_at! }, name);
    const isSaved = await write(mutations.removePartUsage, values, `Removal: ${name}`);
    if (isSaved) showToast({ message: 'Part returned to stock', undo });
  };
  const isOwn = (usage: Usage) => isRemoved || usage.technician_id === BigInt(session.technicianId);
  const usages = result.rows.filter((usage) => usage.job_id === job.id);
  const isSearching = text.trim() !== '';
  const matches = stock.rows.filter(
    (part) => isSearching && isOffered(part) && matchesSearch(`${part.sku} ${part.name}`, text),
  );
  return (
    <div className="card">
      <SearchBox label="Find a part by name or code" value={text} onChange={setText} />
      {matches.slice(0, MATCH_COUNT_MAX).map((part) => (
        <PartForm key={part.$key} job={job} part={part} onSaved={() => setText('')} />
      ))}
      {matches.length > MATCH_COUNT_MAX && (
        <small className="entry match">
          {matches.length - MATCH_COUNT_MAX} more: type more of the name or code
        </small>
      )}
      {isSearching && (
        <ListEnd result={stock} count={matches.length}>
          No part of this depot matches
        </ListEnd>
      )}
      {usages.map((usage) => (
        <article key={usage.$key} className="entry">
          <span className="grow">
            {formatAmount(usage.quantity, parts.get(usage.part_id)?.unit)} ·{' '}
            {parts.get(usage.part_id)?.name ?? `Part ${usage.part_id}`}
          </span>
          <PendingMark row={usage} />
          {usage.unit_price === undefined || usage.quantity === undefined ? (
            <small>Priced when sent</small>
          ) : (
            <span className="number">
              €{computeTotal(usage.quantity, usage.unit_price)}
              <small className="row">
                {formatUnitPrice(usage.unit_price, parts.get(usage.part_id)?.unit)}
              </small>
            </span>
          )}
          {isOwn(usage) && (
            <button className="link" onClick={() => void removeUsage(usage)}>
              Remove
            </button>
          )}
        </article>
      ))}
      <ListEnd result={{ ...result, hasMoreRows: false }} count={usages.length}>
        {isRemoved ? 'Only your own recent parts are listed here' : 'No parts used'}
      </ListEnd>
    </div>
  );
}

function PartForm(props: {
  job: Job;
  part: RowOf<typeof queries.wholeDepotStock>;
  onSaved: () => void;
}) {
  const { job, part } = props;
  const write = useJobWrite(job);
  const [quantity, setQuantity] = useState('1');
  const logPart = (): Promise<boolean> => {
    const values = {
      usage_id: crypto.randomUUID(),
      job_id: job.id!,
      part_id: part.part_id!,
      quantity: parseDecimal(quantity, QUANTITY_DIGIT_COUNT_MAX).value!,
      occurred_at: new Date(),
    };
    return write(mutations.logPart, values, part.name);
  };
  return (
    <Form className="entry match" onSave={logPart} onSaved={props.onSaved}>
      <div className="grow">
        {part.name}
        <small className="row">
          {part.sku} · {formatAmount(part.quantity_on_hand, part.unit)} in stock
        </small>
      </div>
      <DecimalInput
        label="Quantity"
        value={quantity}
        integerDigitCountMax={QUANTITY_DIGIT_COUNT_MAX}
        isPositive
        onChange={setQuantity}
      />
      <small>{part.unit}</small>
      <button>Log part</button>
    </Form>
  );
}
