-- name: finish_board
UPDATE cards SET is_done = true, points = points + :points
WHERE depot_id = :auth_depot_id AND board = :board AND NOT is_done RETURNING id;
-- name: delete_done
DELETE FROM cards WHERE depot_id = :auth_depot_id AND is_done AND points > :points;
-- name: raise_card
-- rows: any
UPDATE cards SET points = :points WHERE id = :id AND depot_id = :auth_depot_id AND points < :points;
-- name: add_card_and_reopen_board
INSERT INTO cards (id, depot_id, board, points, is_done) VALUES (:new_id, :auth_depot_id, :board, :points, true) RETURNING *;
UPDATE cards SET is_done = false WHERE depot_id = :auth_depot_id AND board = :board;
-- name: finish_board_and_fail
UPDATE cards SET is_done = true WHERE depot_id = :auth_depot_id AND board = :board;
INSERT INTO cards (id, depot_id, board, points) VALUES (:new_id, :auth_depot_id, :board, 1000);
-- name: add_tally
INSERT INTO tallies AS old (depot_id, board, points) VALUES (:auth_depot_id, :board, :points)
ON CONFLICT (depot_id, board) DO UPDATE SET points = old.points + excluded.points;
-- name: raise_tally
-- rows: any
INSERT INTO tallies (depot_id, board, points) VALUES (:auth_depot_id, :board, :points)
ON CONFLICT (depot_id, board) DO UPDATE SET points = excluded.points WHERE tallies.points < excluded.points;
-- name: ensure_tally
INSERT INTO tallies (depot_id, board, points) VALUES (:auth_depot_id, :board, :points) ON CONFLICT DO NOTHING;
-- name: add_points
INSERT INTO cards (id, depot_id, board, points) VALUES (:id, :auth_depot_id, :board, :points)
ON CONFLICT (id) DO UPDATE SET points = cards.points + excluded.points WHERE cards.depot_id = :auth_depot_id;
-- name: ensure_card
INSERT INTO cards (id, depot_id, board, points) VALUES (:id, :auth_depot_id, :board, :points) ON CONFLICT DO NOTHING;
-- name: copy_tallies
-- rows: any
INSERT INTO tallies (depot_id, board, points) SELECT depot_id, id + 10, points FROM cards
WHERE depot_id = :auth_depot_id AND board = :board ON CONFLICT DO NOTHING;
-- name: call_function
-- no version: reset_board
SELECT reset_board(:auth_depot_id, number => :board);
-- name: call_procedure
-- no version: reopen_card
CALL reopen_card(:auth_depot_id, :id);
