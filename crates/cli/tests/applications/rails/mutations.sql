-- name: create_customer
INSERT INTO "customers" ("id", "account_id", "last_name", "email", "country", "created_at", "updated_at")
VALUES (:new_id, :auth_account_id, :search, :new_email, :country, now(), now()) RETURNING "id";
-- name: tag_customer
UPDATE customers SET metadata = metadata || :patch WHERE id = :new_id AND account_id = :auth_account_id;
-- name: create_order
INSERT INTO orders (id, account_id, customer_id, created_at, updated_at) VALUES (:new_id, :auth_account_id, :customer_id, now(), now());
-- name: add_line_item
INSERT INTO line_items (id, order_id, product_id, quantity, unit_cents)
SELECT :new_id, o.id, p.id, :quantity, p.price_cents FROM orders o JOIN products p ON p.account_id = o.account_id
WHERE o.id = :order_id AND p.id = :product_id AND o.account_id = :auth_account_id;
UPDATE orders SET total = (SELECT SUM(total_cents) / 100.0 FROM line_items WHERE order_id = :order_id), updated_at = now()
WHERE id = :order_id AND account_id = :auth_account_id;
-- name: remove_line_item
DELETE FROM line_items USING orders WHERE line_items.id = :new_id AND orders.id = line_items.order_id AND orders.account_id = :auth_account_id;
-- name: record_payment
UPDATE orders SET updated_at = now() WHERE id = :order_id AND account_id = :auth_account_id;
INSERT INTO payments (id, order_id, amount, created_at) VALUES (:new_id, :order_id, :amount, now());
-- name: update_price
UPDATE "products" SET "price_cents" = :price_cents, "lock_version" = :lock_version + 1
WHERE "products"."id" = :product_id AND "products"."lock_version" = :lock_version AND "products"."account_id" = :auth_account_id;
-- name: adjust_stock
UPDATE "products" SET "stock" = COALESCE("stock", 0) + :quantity WHERE "products"."id" = :product_id AND account_id = :auth_account_id;
-- name: upsert_product
INSERT INTO products (account_id, sku, name, price_cents) VALUES (:auth_account_id, :sku, :search, :price_cents)
ON CONFLICT (account_id, sku) DO UPDATE SET name = excluded.name, price_cents = excluded.price_cents RETURNING id;
-- name: cancel_orders
-- rows: any
UPDATE orders SET state = 'cancelled', updated_at = now() WHERE account_id = :auth_account_id AND id = ANY (:order_ids);
-- name: discard_customer
UPDATE "customers" SET "discarded_at" = now() WHERE "customers"."id" = :new_id AND account_id = :auth_account_id;
