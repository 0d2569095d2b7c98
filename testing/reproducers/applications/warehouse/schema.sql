-- A warehouse as Django creates it, with the views and functions of its reports.
CREATE TABLE core_company (id int PRIMARY KEY, name varchar(100) NOT NULL);
CREATE TABLE core_currency (id int PRIMARY KEY, code varchar(3) NOT NULL, rate numeric(10, 4) NOT NULL);
CREATE TABLE stock_product (id int PRIMARY KEY, company_id int NOT NULL REFERENCES core_company, sku varchar(20) NOT NULL, name varchar(100) NOT NULL,
                            cost numeric(10, 2) NOT NULL, reorder_level int NOT NULL);
CREATE TABLE stock_location (id int PRIMARY KEY, company_id int NOT NULL REFERENCES core_company, name varchar(50) NOT NULL,
                             lft int NOT NULL, rght int NOT NULL);
CREATE TABLE stock_move (id int PRIMARY KEY, product_id int NOT NULL REFERENCES stock_product, location_id int NOT NULL REFERENCES stock_location,
                         quantity int NOT NULL, moved_at timestamptz NOT NULL);
CREATE TABLE sales_customer (id int PRIMARY KEY, company_id int NOT NULL REFERENCES core_company, name varchar(100) NOT NULL);
CREATE TABLE sales_order (id int PRIMARY KEY, company_id int NOT NULL REFERENCES core_company, customer_id int NOT NULL REFERENCES sales_customer,
                          currency_id int NOT NULL REFERENCES core_currency, state varchar(10) NOT NULL, ordered_at timestamptz NOT NULL);
CREATE TABLE sales_orderline (id int PRIMARY KEY, order_id int NOT NULL REFERENCES sales_order, product_id int NOT NULL REFERENCES stock_product,
                              quantity int NOT NULL, price numeric(10, 2) NOT NULL);
CREATE VIEW stock_level AS SELECT product_id, location_id, sum(quantity) AS on_hand FROM stock_move GROUP BY product_id, location_id;
CREATE VIEW company_activity AS
SELECT company_id, 'order' AS kind, id, ordered_at AS happened_at FROM sales_order
UNION ALL SELECT p.company_id, 'move', m.id, m.moved_at FROM stock_move m JOIN stock_product p ON p.id = m.product_id;
CREATE FUNCTION order_total(order_id int) RETURNS numeric STABLE
RETURN (SELECT coalesce(sum(quantity * price), 0) FROM sales_orderline l WHERE l.order_id = order_total.order_id);
CREATE FUNCTION low_stock(company int) RETURNS TABLE (id int, name varchar, on_hand bigint) LANGUAGE sql STABLE AS $$
    SELECT p.id, p.name, coalesce(sum(m.quantity), 0) FROM stock_product p LEFT JOIN stock_move m ON m.product_id = p.id
    WHERE p.company_id = company GROUP BY p.id HAVING coalesce(sum(m.quantity), 0) < p.reorder_level $$;
CREATE FUNCTION credit_rating(customer int) RETURNS text LANGUAGE plpgsql STABLE AS $$
BEGIN RETURN CASE WHEN (SELECT count(*) FROM sales_order WHERE customer_id = customer) > 2 THEN 'regular' ELSE 'new' END; END $$;
