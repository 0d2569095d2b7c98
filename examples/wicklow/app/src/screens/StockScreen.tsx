import { useQuery } from '@muster/web/react';

import { ListEnd, ListHeader, PendingMark } from '../components/labels.tsx';
import { formatAmount, formatQuantity } from '../format.ts';
import { queries } from '../generated.ts';

export function StockScreen() {
  const result = useQuery(queries.wholeDepotStock);
  const rows = result.rows
    .filter((stock) => Number(stock.quantity_on_hand) < Number(stock.reorder_level))
    .sort((left, right) => Number(left.quantity_on_hand) - Number(right.quantity_on_hand));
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
            {rows.map((stock) => (
              <tr key={stock.part_id}>
                <td>
                  {stock.name} <PendingMark row={stock} />
                </td>
                <td>
                  <small>{stock.sku}</small>
                </td>
                <td>
                  <small>{stock.bin_code}</small>
                </td>
                <td className={Number(stock.quantity_on_hand) > 0 ? 'number' : 'number urgent'}>
                  {formatAmount(stock.quantity_on_hand, stock.unit)}
                </td>
                <td className="number">{formatQuantity(stock.reorder_level)}</td>
              </tr>
            ))}
          </tbody>
        </table>
        <ListEnd result={result} count={rows.length}>
          Nothing is below its reorder level
        </ListEnd>
      </div>
    </main>
  );
}
