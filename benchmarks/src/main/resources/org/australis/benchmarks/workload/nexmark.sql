CREATE TABLE person (ts TIMESTAMP(3) NOT NULL, id BIGINT NOT NULL, name VARCHAR NOT NULL, email_address VARCHAR NOT NULL,
                     credit_card VARCHAR NOT NULL, city VARCHAR NOT NULL, state VARCHAR NOT NULL, extra VARCHAR NOT NULL);
CREATE TABLE auction (ts TIMESTAMP(3) NOT NULL, id BIGINT NOT NULL, seller BIGINT NOT NULL, category BIGINT NOT NULL,
                      initial_bid DECIMAL(12, 2) NOT NULL, reserve DECIMAL(12, 2) NOT NULL, expires TIMESTAMP(3) NOT NULL,
                      item_name VARCHAR NOT NULL, description VARCHAR NOT NULL, extra VARCHAR NOT NULL)
  WITH (time_column = 'ts');
CREATE TABLE bid (ts TIMESTAMP(3) NOT NULL, auction BIGINT NOT NULL, bidder BIGINT NOT NULL,
                  price DECIMAL(12, 2) NOT NULL, extra VARCHAR NOT NULL);

-- Pass-through.
CREATE QUERY q0 AS SELECT auction, bidder, price, extra, ts AS due_ts FROM bid;

-- Currency conversion.
CREATE QUERY q1 AS SELECT auction, bidder, 0.908 * price AS euro_price, extra, ts AS due_ts FROM bid;

-- Selection.
CREATE QUERY q2 AS SELECT auction, price, ts AS due_ts FROM bid WHERE MOD(auction, 123) = 0;

-- Hot items: the auctions with the most bids in the last 10 s.
CREATE QUERY q5 AS
WITH bid_counts AS (SELECT window_start, window_end, auction, COUNT(*) AS bid_count
                    FROM TABLE(HOP(TABLE bid, DESCRIPTOR(ts), INTERVAL '2' SECOND, INTERVAL '10' SECOND))
                    GROUP BY window_start, window_end, auction)
SELECT c.auction, c.bid_count, c.window_end AS due_ts
FROM bid_counts c JOIN (SELECT window_start, window_end, MAX(bid_count) AS max_count
                        FROM bid_counts GROUP BY window_start, window_end) m
  ON c.window_start = m.window_start AND c.window_end = m.window_end AND c.bid_count >= m.max_count;

-- Highest bid of each period. The earliest wins a tie.
CREATE QUERY q7 AS
SELECT auction, bidder, price, extra, window_end AS due_ts
FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY window_start, window_end
                                   ORDER BY price DESC, ts, auction, bidder) AS row_rank
      FROM TABLE(TUMBLE(TABLE bid, DESCRIPTOR(ts), INTERVAL '10' SECOND)))
WHERE row_rank <= 1;

-- New users: the people who opened an auction in the period in which they joined.
CREATE QUERY q8 AS
SELECT p.id, p.name, p.window_end AS due_ts
FROM (SELECT window_start, window_end, id, name
      FROM TABLE(TUMBLE(TABLE person, DESCRIPTOR(ts), INTERVAL '10' SECOND))
      GROUP BY window_start, window_end, id, name) p
JOIN (SELECT window_start, window_end, seller
      FROM TABLE(TUMBLE(TABLE auction, DESCRIPTOR(ts), INTERVAL '10' SECOND))
      GROUP BY window_start, window_end, seller) a
  ON p.id = a.seller AND p.window_start = a.window_start AND p.window_end = a.window_end;

-- User sessions.
CREATE QUERY q11 AS
SELECT bidder, COUNT(*) AS bid_count, window_start, window_end AS due_ts
FROM TABLE(SESSION(TABLE bid PARTITION BY bidder, DESCRIPTOR(ts), INTERVAL '10' SECOND))
GROUP BY window_start, window_end, bidder;
