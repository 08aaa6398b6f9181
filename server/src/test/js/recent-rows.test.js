import assert from "node:assert/strict";
import { test } from "node:test";
import { applyEvent } from "../../main/resources/console/recent-rows.js";

test("an undo removes exactly the tentative rows of its span, to the nanosecond", () => {
  const times = ["00.999999999", "01", "01.499999999", "01.500"].map((seconds) => `2027-01-01T00:00:${seconds}Z`);
  const rows = applyEvent([], { type: "tentative", rows: times.toReversed().map((time) => ({ time, values: {} })) });
  const remainingRows = applyEvent(rows, { type: "undo", from: times[1], to: times[3] });
  assert.deepEqual(
    remainingRows.map((row) => row.time),
    [times[0], times[3]],
  );
});
