-- name: rename_product
UPDATE "stock_product" SET "name" = :name WHERE ("stock_product"."company_id" = :auth_company_id AND "stock_product"."id" = :id);

-- name: ship_order
UPDATE "sales_order" SET "state" = 'shipped' WHERE "sales_order"."id" IN (
    SELECT U0."id" FROM "sales_order" U0 WHERE (U0."company_id" = :auth_company_id AND U0."id" = :id));

-- name: record_move
INSERT INTO stock_move (id, product_id, location_id, quantity, moved_at)
SELECT :id, p.id, l.id, :quantity, now() FROM stock_product p, stock_location l
WHERE p.id = :product_id AND p.company_id = :auth_company_id AND l.id = :location_id AND l.company_id = :auth_company_id;

-- name: create_customers
INSERT INTO "sales_customer" ("id", "company_id", "name") SELECT id, :auth_company_id, name
FROM UNNEST(CAST(:ids AS integer[]), CAST(:names AS text[])) AS new (id, name);
