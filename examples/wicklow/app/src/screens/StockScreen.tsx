import { useQuery } from '@muster/web/react';

import { ListEnd, ListHeader, PendingMark } from '../components/labels.tsx';
import { formatQuantity } from '../format.ts';
import { queries } from '../generated.ts';
import { useDepotStock } from '../job/Parts.tsx';

export function StockScreen() {
  const result = useQuery(queries.partsBelowReorderLevel);
  const { result: depotStock, parts } = useDepotStock();
  const missingName = depotStock.isComplete ? 'Discontinued part' : 'Part';
  return (
    <main className="page">
      <ListHeader title="Low stock" result={result} />
      <div className="card">
        <table>
          <thead>
            <tr>
              <th>Part</th>
              <th>Code</th>
              <th>Bin</th>
              <th className="number">In stock</th>
              <th className="number">Reorder level</th>
            </tr>
          </thead>
          <tbody>
            {result.rows.map((stock) => (
              <tr key={stock.$key}>
                <td>
                  {parts.get(stock.part_id)?.name ?? `${missingName} ${stock.part_id}`}{' '}
                  <PendingMark row={stock} />
                </td>
                <td>
                  <small>{parts.get(stock.part_id)?.sku}</small>
                </td>
                <td>
                  <small>{stock.bin_code}</small>
                </td>
                <td className={Number(stock.quantity_on_hand) > 0 ? 'number' : 'number urgent'}>
                  {formatQuantity(stock.quantity_on_hand)}
                </td>
                <td className="number">{formatQuantity(stock.reorder_level)}</td>
              </tr>
            ))}
          </tbody>
        </table>
        <ListEnd result={result}>Nothing is below its reorder level</ListEnd>
      </div>
    </main>
  );
}
