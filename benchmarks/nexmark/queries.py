"""The NEXMark tables and queries q0 to q22, for Australis, Flink SQL and DuckDB."""

from dataclasses import dataclass

TABLE_COLUMNS = {
    "person": "id BIGINT, name VARCHAR, emailAddress VARCHAR, creditCard VARCHAR, city VARCHAR, state VARCHAR, "
    "`dateTime` TIMESTAMP(3), extra VARCHAR",
    "auction": "id BIGINT, itemName VARCHAR, description VARCHAR, initialBid BIGINT, reserve BIGINT, "
    "`dateTime` TIMESTAMP(3), expires TIMESTAMP(3), seller BIGINT, category BIGINT, extra VARCHAR",
    "bid": "auction BIGINT, bidder BIGINT, price BIGINT, channel VARCHAR, url VARCHAR, `dateTime` TIMESTAMP(3), extra VARCHAR",
}
SIDE_INPUT_COLUMNS = "`key` BIGINT, `value` VARCHAR"


@dataclass(frozen=True)
class Query:
    """One query. Absent forms default to `direct`."""

    direct: str  # The definition, with the SQL features that the benchmark requires.
    equivalent: str | None = None  # A rewrite with the same rows at the same time, on any input.
    restricted: str | None = None  # A rewrite that assumes a time bound, or emits only final values.
    reference: str | None = None  # The final result of the definition, in DuckDB's dialect.
    tables: tuple[str, ...] = ("bid",)
    view_key: tuple[str, ...] | None = None  # The key columns, if the result updates and so is a materialized view.
    has_unbounded_join: bool = False

    def format_statement(self, name, select, options=()):
        """Returns the statement that runs `select`, which is one of this query's forms."""
        options = [*options, *["state_ttl = 'unlimited'"] * self.has_unbounded_join]
        clause = f" WITH ({', '.join(options)})" if options else ""
        return f"CREATE {'MATERIALIZED VIEW' if self.view_key else 'QUERY'} {name}{clause} AS {select}"


def format_tumble(table, size):
    return f"TABLE(TUMBLE(TABLE {table}, DESCRIPTOR(`dateTime`), INTERVAL {size}))"


TEN_SECONDS = "'10' SECOND"
LONGEST_WINDOW = "'3660' DAY"
BUCKET = "time_bucket(INTERVAL 10 SECOND, dateTime)"
DAY = "DATE_FORMAT(`dateTime`, 'yyyy-MM-dd')"
BID_COLUMNS = "auction, bidder, price, channel, url, `dateTime`, extra"
PRICE_FILTERS = [""] + [
    f" FILTER (WHERE {condition})" for condition in ("price < 10000", "price BETWEEN 10000 AND 999999", "price > 999999")
]


def format_counts(*arguments):
    calls = [f"COUNT({argument}){price_filter}" for argument in arguments for price_filter in PRICE_FILTERS]
    return ", ".join(f"{call} AS count_{index}" for index, call in enumerate(calls))


ALL_COUNTS = format_counts("*", "DISTINCT bidder", "DISTINCT auction")
PRICE_STATISTICS = f"{format_counts('*')}, MIN(price) AS lowest, MAX(price) AS highest, AVG(price) AS mean, SUM(price) AS total"
LAST_MINUTE = "MAX(DATE_FORMAT(`dateTime`, 'HH:mm')) AS last_minute"
IS_VALID_BID = "b.auction = a.id AND b.`dateTime` >= a.`dateTime` AND b.`dateTime` <= a.expires"
AUCTION_COLUMNS = "id, itemName, description, initialBid, reserve, `dateTime`, expires, seller, category, extra"
WINNER_COLUMNS = "b.auction, b.bidder, b.price, b.`dateTime` AS bid_time, b.extra AS bid_extra"
WINNER_ORDER = "b.price DESC, b.`dateTime`, b.bidder, b.extra"
WINNERS = (
    f"SELECT {AUCTION_COLUMNS}, auction, bidder, price, bid_time, bid_extra FROM (SELECT a.*, {WINNER_COLUMNS}, "
    f"ROW_NUMBER() OVER (PARTITION BY a.id ORDER BY {WINNER_ORDER}) AS bid_rank FROM auction a JOIN bid b ON {IS_VALID_BID}) "
    "WHERE bid_rank = 1"
)
# No auction may last longer than the constant bound of 1 s.
BOUNDED_WINNERS = (
    f"SELECT a.*, w.* FROM auction a, LATERAL (SELECT {WINNER_COLUMNS} FROM bid b WHERE b.auction = a.id "
    "AND b.`dateTime` BETWEEN a.`dateTime` AND a.`dateTime` + INTERVAL '1' SECOND AND b.`dateTime` <= a.expires "
    f"ORDER BY {WINNER_ORDER} LIMIT 1) w"
)
SELLER_MEAN = (
    "SELECT seller, AVG(price) OVER (PARTITION BY seller ORDER BY bid_time, id ROWS BETWEEN 10 PRECEDING AND CURRENT ROW) AS mean FROM ({})"
)
LOCAL_ITEMS = (
    "SELECT p.name, p.city, p.state, a.id FROM person p JOIN auction a ON p.id = a.seller "
    "WHERE p.state IN ('CA', 'ID', 'OR') AND a.category = 10"
)
HOP_COUNTS = (
    "SELECT window_start AS first_time, window_end AS end_time, auction, COUNT(*) AS bid_count FROM TABLE(HOP(TABLE bid, "
    "DESCRIPTOR(`dateTime`), INTERVAL '2' SECOND, INTERVAL '10' SECOND)) GROUP BY window_start, window_end, auction"
)
WINDOW_COUNTS = "SELECT bidder, COUNT(*) AS bid_count, window_start, window_end FROM {} GROUP BY window_start, window_end, bidder"
SIDE_JOIN = "SELECT b.auction, b.bidder, b.price, b.`dateTime`, s.`value` FROM {} ON s.`key` = MOD(b.auction, 10000)"
CALCULATION = (
    "SELECT auction, bidder, price * 0.908 AS euros, CASE WHEN HOUR(`dateTime`) BETWEEN 8 AND 18 THEN 'dayTime' "
    "WHEN HOUR(`dateTime`) IN (7, 19) THEN 'otherTime' ELSE 'nightTime' END AS day_part, `dateTime`, extra, {} AS letter_count "
    "FROM bid WHERE price * 0.908 > 1000000 AND price * 0.908 < 50000000"
)
RANKING = "SELECT {columns} FROM (SELECT *, ROW_NUMBER() OVER (PARTITION BY {keys} ORDER BY {order}) AS bid_rank FROM {source}) WHERE bid_rank <= {limit}"
LAST_BID = dict(columns=BID_COLUMNS, order="`dateTime` DESC, price, extra, channel", limit=1)
TOP_BIDS = dict(columns=BID_COLUMNS + ", bid_rank", order="price DESC, `dateTime`, bidder, extra", limit=10)
EXPANDED_BIDS = (
    "SELECT b.*, a.itemName, a.description, a.initialBid, a.reserve, a.`dateTime` AS auction_time, a.expires, a.seller, "
    "a.category, a.extra AS auction_extra FROM auction a JOIN bid b ON a.id = b.auction WHERE a.category = 10"
)
CHANNEL_ID = "REGEXP_EXTRACT(url, '(&|^)channel_id=([^&]*)', 2)"
CHANNELS = (
    "SELECT auction, bidder, price, channel, CASE LOWER(channel) WHEN 'apple' THEN '0' WHEN 'google' THEN '1' "
    "WHEN 'facebook' THEN '2' WHEN 'baidu' THEN '3' ELSE {0} END AS channel_id FROM bid "
    "WHERE {0} IS NOT NULL OR LOWER(channel) IN ('apple', 'google', 'facebook', 'baidu')"
)
AUCTIONS_AND_BIDS = ("auction", "bid")

QUERIES = {
    "q0": Query("SELECT auction, bidder, price, `dateTime`, extra FROM bid"),
    "q1": Query("SELECT auction, bidder, price * 0.908 AS euros, `dateTime`, extra FROM bid"),
    "q2": Query("SELECT auction, price FROM bid WHERE MOD(auction, 123) = 0"),
    "q3": Query(LOCAL_ITEMS, tables=("person", "auction"), has_unbounded_join=True),
    "q4": Query(
        "SELECT category, AVG(price) AS mean FROM (SELECT a.category, MAX(b.price) AS price "
        f"FROM auction a JOIN bid b ON {IS_VALID_BID} GROUP BY a.category, a.id) GROUP BY category",
        restricted=f"WITH winners AS ({BOUNDED_WINNERS}) SELECT category, AVG(price) AS mean "
        f"FROM {format_tumble('winners', LONGEST_WINDOW)} GROUP BY window_start, window_end, category",
        tables=AUCTIONS_AND_BIDS,
    ),
    "q5": Query(
        f"SELECT c.auction, c.bid_count FROM ({HOP_COUNTS}) c JOIN (SELECT first_time, end_time, MAX(bid_count) AS top_count "
        f"FROM ({HOP_COUNTS}) GROUP BY first_time, end_time) m "
        "ON c.first_time = m.first_time AND c.end_time = m.end_time AND c.bid_count >= m.top_count",
        reference="SELECT auction, bid_count FROM (SELECT time_bucket(INTERVAL 2 SECOND, dateTime) - to_seconds(shift) AS first_time, "
        "auction, COUNT(*) AS bid_count FROM bid, range(0, 10, 2) r(shift) GROUP BY ALL) "
        "QUALIFY bid_count = MAX(bid_count) OVER (PARTITION BY first_time)",
    ),
    "q6": Query(SELLER_MEAN.format(WINNERS), restricted=SELLER_MEAN.format(BOUNDED_WINNERS), tables=AUCTIONS_AND_BIDS),
    "q7": Query(
        "SELECT b.auction, b.price, b.bidder, b.`dateTime`, b.extra FROM bid b JOIN (SELECT window_end AS end_time, "
        f"MAX(price) AS top_price FROM {format_tumble('bid', TEN_SECONDS)} GROUP BY window_start, window_end) m "
        "ON b.price = m.top_price AND b.`dateTime` BETWEEN m.end_time - INTERVAL '10' SECOND AND m.end_time",
        reference=f"SELECT auction, price, bidder, dateTime, extra FROM bid JOIN (SELECT {BUCKET} AS first_time, MAX(price) AS top_price "
        "FROM bid GROUP BY 1) ON price = top_price AND dateTime BETWEEN first_time AND first_time + INTERVAL 10 SECOND",
    ),
    "q8": Query(
        "SELECT p.id, p.name, p.first_time FROM (SELECT window_start AS first_time, window_end AS end_time, id, name "
        f"FROM {format_tumble('person', TEN_SECONDS)} GROUP BY window_start, window_end, id, name) p "
        f"JOIN (SELECT window_start AS first_time, window_end AS end_time, seller FROM {format_tumble('auction', TEN_SECONDS)} "
        "GROUP BY window_start, window_end, seller) s ON s.seller = p.id AND s.first_time = p.first_time AND s.end_time = p.end_time",
        reference=f"SELECT DISTINCT id, name, {BUCKET} FROM person WHERE (id, {BUCKET}) IN (SELECT (seller, {BUCKET}) FROM auction)",
        tables=("person", "auction"),
    ),
    "q9": Query(WINNERS, tables=AUCTIONS_AND_BIDS, view_key=("id",), has_unbounded_join=True),
    # The benchmark also writes these rows to files that are partitioned by the last two columns.
    "q10": Query(f"SELECT auction, bidder, price, `dateTime`, extra, {DAY} AS bid_day, DATE_FORMAT(`dateTime`, 'HH:mm') AS bid_minute FROM bid"),
    "q11": Query(
        "SELECT bidder, COUNT(*) AS bid_count, SESSION_START(`dateTime`, INTERVAL '10' SECOND) AS first_time, "
        "SESSION_END(`dateTime`, INTERVAL '10' SECOND) AS end_time FROM bid GROUP BY SESSION(`dateTime`, INTERVAL '10' SECOND), bidder",
        equivalent=WINDOW_COUNTS.format("TABLE(SESSION(TABLE bid PARTITION BY bidder, DESCRIPTOR(`dateTime`), INTERVAL '10' SECOND))"),
        reference="SELECT bidder, COUNT(*), MIN(dateTime), MAX(dateTime) + INTERVAL 10 SECOND FROM (SELECT *, "
        "COUNT(*) FILTER (WHERE gap > INTERVAL 10 SECOND) OVER (PARTITION BY bidder ORDER BY dateTime) AS session_index FROM (SELECT bidder, dateTime, "
        "dateTime - LAG(dateTime) OVER (PARTITION BY bidder ORDER BY dateTime) AS gap FROM bid)) GROUP BY bidder, session_index",
    ),
    # Processing time has no reproducible result, so the reference uses event time.
    "q12": Query(
        "WITH timed AS (SELECT bidder, PROCTIME() AS arrival FROM bid) "
        + WINDOW_COUNTS.format("TABLE(TUMBLE(TABLE timed, DESCRIPTOR(arrival), INTERVAL '10' SECOND))"),
        restricted=WINDOW_COUNTS.format(format_tumble("bid", TEN_SECONDS)),
        reference=f"SELECT bidder, COUNT(*), {BUCKET}, {BUCKET} + INTERVAL 10 SECOND FROM bid GROUP BY ALL",
    ),
    "q13": Query(
        SIDE_JOIN.format("(SELECT *, PROCTIME() AS arrival FROM bid) b JOIN side_input FOR SYSTEM_TIME AS OF b.arrival AS s"),
        equivalent=SIDE_JOIN.format("bid b JOIN side_input s"),
    ),
    "q14": Query(
        CALCULATION.format("count_char(extra, 'c')"),
        equivalent=CALCULATION.format("CHAR_LENGTH(extra) - CHAR_LENGTH(REPLACE(extra, 'c', ''))"),
        reference=CALCULATION.format("len(regexp_extract_all(extra, 'c'))"),
    ),
    "q15": Query(f"SELECT {DAY} AS bid_day, {ALL_COUNTS} FROM bid GROUP BY {DAY}", view_key=("bid_day",)),
    "q16": Query(
        f"SELECT channel, {DAY} AS bid_day, {LAST_MINUTE}, {ALL_COUNTS} FROM bid GROUP BY {DAY}, channel",
        view_key=("channel", "bid_day"),
    ),
    "q17": Query(f"SELECT auction, {DAY} AS bid_day, {PRICE_STATISTICS} FROM bid GROUP BY {DAY}, auction", view_key=("auction", "bid_day")),
    "q18": Query(RANKING.format(keys="auction, bidder", source="bid", **LAST_BID), view_key=("auction", "bidder")),
    "q19": Query(RANKING.format(keys="auction", source="bid", **TOP_BIDS), view_key=("auction", "bid_rank")),
    "q20": Query(EXPANDED_BIDS, tables=AUCTIONS_AND_BIDS, has_unbounded_join=True),
    "q21": Query(CHANNELS.format(CHANNEL_ID), reference=CHANNELS.format(f"NULLIF({CHANNEL_ID}, '')")),
    "q22": Query(
        "SELECT auction, bidder, price, channel, "
        + ", ".join(f"SPLIT_INDEX(url, '/', {index}) AS directory_{index}" for index in (3, 4, 5))
        + " FROM bid"
    ),
}
