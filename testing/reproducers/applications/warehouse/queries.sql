-- name: products
SELECT "stock_product"."id", "stock_product"."sku", "stock_product"."name" FROM "stock_product"
WHERE "stock_product"."company_id" = :auth_company_id ORDER BY "stock_product"."name" ASC, "stock_product"."id" ASC LIMIT 50;

-- name: find_product
SELECT "stock_product"."id", "stock_product"."name" FROM "stock_product" WHERE ("stock_product"."company_id" = :auth_company_id
AND (UPPER("stock_product"."name"::text) LIKE UPPER(:pattern) OR UPPER("stock_product"."sku"::text) LIKE UPPER(:pattern))) ORDER BY 1;

-- name: orders_with_customer
SELECT "sales_order"."id", "sales_order"."state", "sales_order"."ordered_at", "sales_customer"."id", "sales_customer"."name"
FROM "sales_order" INNER JOIN "sales_customer" ON ("sales_order"."customer_id" = "sales_customer"."id")
WHERE "sales_order"."company_id" = :auth_company_id ORDER BY "sales_order"."ordered_at" DESC, "sales_order"."id" LIMIT 21;

-- name: order_totals
SELECT "sales_order"."id", SUM(("sales_orderline"."quantity" * "sales_orderline"."price")) AS "total" FROM "sales_order"
LEFT OUTER JOIN "sales_orderline" ON ("sales_order"."id" = "sales_orderline"."order_id")
WHERE "sales_order"."company_id" = :auth_company_id GROUP BY "sales_order"."id" ORDER BY 1;

-- name: product_usage
SELECT "stock_product"."id", COUNT(DISTINCT "stock_move"."id") AS "move_count", COUNT(DISTINCT "sales_orderline"."id") AS "line_count"
FROM "stock_product" LEFT OUTER JOIN "stock_move" ON ("stock_product"."id" = "stock_move"."product_id")
LEFT OUTER JOIN "sales_orderline" ON ("stock_product"."id" = "sales_orderline"."product_id")
WHERE "stock_product"."company_id" = :auth_company_id GROUP BY "stock_product"."id" ORDER BY 1;

-- name: customers_with_last_order
SELECT "sales_customer"."id", "sales_customer"."name", (SELECT U0."ordered_at" FROM "sales_order" U0 WHERE U0."customer_id" = ("sales_customer"."id")
    ORDER BY U0."ordered_at" DESC LIMIT 1) AS "last_ordered_at" FROM "sales_customer" WHERE "sales_customer"."company_id" = :auth_company_id ORDER BY 1;

-- name: unsold_products
SELECT "stock_product"."id", "stock_product"."name" FROM "stock_product" WHERE ("stock_product"."company_id" = :auth_company_id
AND NOT EXISTS(SELECT 1 AS "a" FROM "sales_orderline" U0 WHERE U0."product_id" = ("stock_product"."id") LIMIT 1)) ORDER BY 1;

-- name: monthly_revenue
SELECT DATE_TRUNC('month', "sales_order"."ordered_at" AT TIME ZONE 'UTC') AS "month",
       SUM("sales_orderline"."quantity" * "sales_orderline"."price" * "core_currency"."rate") AS "revenue"
FROM "sales_orderline" INNER JOIN "sales_order" ON ("sales_orderline"."order_id" = "sales_order"."id")
INNER JOIN "core_currency" ON ("sales_order"."currency_id" = "core_currency"."id") WHERE "sales_order"."company_id" = :auth_company_id GROUP BY 1 ORDER BY 1;

-- name: levels_at_location
SELECT p.id, p.name, l.on_hand FROM stock_level l JOIN stock_product p ON p.id = l.product_id
WHERE p.company_id = :auth_company_id AND l.location_id = :id ORDER BY p.name, p.id;

-- name: inventory_value
SELECT sum(l.on_hand * p.cost) AS total_value FROM stock_product p JOIN stock_level l ON l.product_id = p.id WHERE p.company_id = :auth_company_id;

-- name: activity
SELECT kind, id, happened_at FROM company_activity WHERE company_id = :auth_company_id ORDER BY happened_at DESC, kind, id LIMIT 30;

-- name: location_descendants
SELECT child.id, child.name FROM stock_location parent JOIN stock_location child
    ON child.lft BETWEEN parent.lft AND parent.rght AND child.company_id = parent.company_id
WHERE parent.id = :id AND parent.company_id = :auth_company_id ORDER BY child.lft, child.id;

-- name: open_orders
SELECT id, order_total(id) AS total FROM sales_order WHERE company_id = :auth_company_id AND state <> 'shipped' ORDER BY id;

-- name: reorder_list
SELECT * FROM low_stock(:auth_company_id) ORDER BY on_hand, id;

-- name: customer_ratings
SELECT id, name, credit_rating(id) AS rating FROM sales_customer WHERE company_id = :auth_company_id ORDER BY id;

-- name: last_moves
SELECT p.id, p.sku, m.quantity, m.moved_at FROM stock_product p
CROSS JOIN LATERAL (SELECT * FROM stock_move WHERE product_id = p.id ORDER BY moved_at DESC, id LIMIT 3) m
WHERE p.company_id = :auth_company_id ORDER BY p.id, m.moved_at DESC, m.id;

-- name: moving_average
SELECT m.id, m.quantity, avg(m.quantity) OVER (ORDER BY m.moved_at, m.id ROWS BETWEEN 2 PRECEDING AND CURRENT ROW) AS average
FROM stock_move m JOIN stock_product p ON p.id = m.product_id WHERE p.id = :id AND p.company_id = :auth_company_id ORDER BY m.moved_at, m.id;

-- name: customer_quartiles
SELECT c.id, c.name, ntile(4) OVER (ORDER BY count(o.id) DESC, c.id) AS quartile FROM sales_customer c LEFT JOIN sales_order o ON o.customer_id = c.id
WHERE c.company_id = :auth_company_id GROUP BY c.id ORDER BY c.id;

-- name: stocked_but_never_sold
(SELECT m.product_id FROM stock_move m JOIN stock_product p ON p.id = m.product_id WHERE p.company_id = :auth_company_id)
EXCEPT (SELECT l.product_id FROM sales_orderline l JOIN sales_order o ON o.id = l.order_id WHERE o.company_id = :auth_company_id) ORDER BY 1;

-- name: bought_and_sold
SELECT coalesce(bought.product_id, sold.product_id) AS product_id, bought.quantity AS bought, sold.quantity AS sold
FROM (SELECT m.product_id, sum(m.quantity) AS quantity FROM stock_move m JOIN stock_product p ON p.id = m.product_id
      WHERE p.company_id = :auth_company_id GROUP BY 1) bought
FULL JOIN (SELECT l.product_id, sum(l.quantity) AS quantity FROM sales_orderline l JOIN sales_order o ON o.id = l.order_id
           WHERE o.company_id = :auth_company_id GROUP BY 1) sold USING (product_id) ORDER BY 1;

-- name: market_prices
SELECT l.product_id, avg(l.price) AS average_price FROM sales_orderline l GROUP BY l.product_id ORDER BY 1;
