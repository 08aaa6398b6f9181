// Drives the console on a real cluster. With SCREENSHOT_DIRECTORY set, it also saves screenshots.
import assert from "node:assert/strict";
import { mkdtempSync, rmSync } from "node:fs";
import { tmpdir } from "node:os";
import { after, before, test } from "node:test";
import { setTimeout } from "node:timers/promises";
import { launchBrowser, openConsole, readToken, runCommand } from "./browser.js";

const REGIONS = ["r01", "r02", "r03"];
const directory = mkdtempSync(`${tmpdir()}/australis-console-`);
const load = new AbortController();
let browser;
let token;
let urls;
const sources = [];

async function sendRows(url, stream) {
  let from = null;
  for (let index = 0; !load.signal.aborted; index++) {
    const now = Date.now();
    const to = new Date(now).toISOString();
    const ra = (index * 137.5 + stream * 47) % 360;
    const row = {
      ts: new Date(now - 1).toISOString(),
      ra,
      decl: ((index * 37 + stream * 11) % 105) - 80,
      snr: 10 + (index % 23) / 2,
    };
    const body = JSON.stringify({ segments: [{ stream: String(stream), from, to, rows: [row] }] });
    sources.push(sendSegment(url, body));
    from = to;
    await setTimeout(250);
  }
}

async function sendSegment(url, body, table = "detections") {
  const options = { method: "POST", body, headers: { Authorization: `Bearer ${token}` } };
  while (!load.signal.aborted) {
    const response = await fetch(`${url}/v1/tables/${table}/segments`, options);
    const text = await response.text();
    if (response.ok) {
      return;
    }
    assert.equal(response.status, 503, text);
    await setTimeout(500);
  }
}

async function saveScreenshot(page, name) {
  if (process.env.SCREENSHOT_DIRECTORY) {
    await setTimeout(8000);
    await page.screenshot({ path: `${process.env.SCREENSHOT_DIRECTORY}/${name}.png`, fullPage: true });
  }
}

async function runInEditor(page, statements) {
  await page.getByRole("link", { name: "SQL" }).click();
  await page.getByLabel("Statements").fill(statements);
  await page.getByRole("button", { name: "Run" }).click();
}

before(async () => {
  await runCommand(directory, "cluster", "up", "--regions", "3", "--nodes-per-region", "2", "--wan", "ring");
  token = readToken(directory);
  const { nodes } = JSON.parse(await runCommand(directory, "status", "--json"));
  urls = REGIONS.map((region) => nodes.find((node) => node.region === region).url);
  await runCommand(
    directory,
    "sql",
    "-e",
    `CREATE TABLE detections (ts TIMESTAMP(6) NOT NULL, site INT, ra DOUBLE, decl DOUBLE, snr DOUBLE) WITH (site_column = 'site');
     ${REGIONS.map((region, index) => `CREATE STREAM '${index}' INTO detections WITH (region = '${region}', site = '${index}');`).join("")}
     CREATE QUERY transients WITH (regions = 'r01,r03') AS SELECT site, ra, decl, snr FROM detections`,
  );
  sources.push(...urls.map(sendRows));
  browser = await launchBrowser();
});

after(async () => {
  load.abort();
  await Promise.allSettled(sources);
  await browser?.close();
  await runCommand(directory, "cluster", "down");
  rmSync(directory, { recursive: true });
});

test("a wrong token is refused", async () => {
  const page = await openConsole(browser, urls[0], "wrong");
  assert.match(await page.locator("form .error").innerText(), /token/);
});

test("the editor runs statements and locates errors, and markup in a row stays text", async () => {
  const page = await openConsole(browser, urls[0], token);
  await runInEditor(page, "CREATE QUERY bad AS SELECT unknown_column FROM detections");
  assert.match(await page.locator("main .error").innerText(), /line 1, column 28/);
  await runInEditor(
    page,
    "CREATE QUERY markup AS SELECT '<b>bold</b>' AS label, 9007199254740993 AS large FROM detections; SHOW QUERIES",
  );
  await page.getByRole("cell", { name: "markup", exact: true }).waitFor();
  await page.getByRole("link", { name: "Cluster" }).click();
  await page.getByRole("link", { name: "markup" }).click();
  await page.getByRole("cell", { name: "<b>bold</b>" }).first().waitFor();
  await page.getByRole("cell", { name: "9007199254740993" }).first().waitFor();
  assert.equal(await page.locator("main b").count(), 0);
  await runInEditor(page, "SELECT '<b>bold</b>' AS label, 9007199254740993 + COUNT(*) * 0, NULL FROM detections");
  await page.getByText("1 row; table detections was").waitFor();
  assert.deepEqual(await page.locator("main td").allInnerTexts(), ["<b>bold</b>", "9007199254740993", "NULL"]);
  await page.close();
});

test("a dropped query is labelled so, and keeps its rows", async () => {
  await runCommand(directory, "sql", "-e", "CREATE QUERY retired AS SELECT 'kept' AS label FROM detections");
  const page = await openConsole(browser, `${urls[0]}/#/queries/retired`, token);
  await page.getByRole("cell", { name: "kept" }).first().waitFor();
  await runCommand(directory, "sql", "-e", "DROP QUERY retired");
  await page.reload();
  await page.locator("section[aria-label=retired] .badge.dropped").waitFor();
  await page.getByRole("cell", { name: "kept" }).first().waitFor();
  assert.equal(await page.locator(".badge.stalled").count(), 0);
  assert.equal(await page.getByText(": recovery").count(), 0);
  assert.doesNotMatch(await runCommand(directory, "status", "retired"), /recovery/);
  await page.close();
});

test("a query's page shows scan errors, a pause and the end", async () => {
  await runCommand(
    directory,
    "sql",
    "-e",
    `CREATE TABLE counts (ts TIMESTAMP(6) NOT NULL, n INT);
     CREATE STREAM 'counter' INTO counts WITH (region = 'r01', site = 'counter');
     CREATE QUERY quotients AS SELECT 1 / n AS quotient FROM counts`,
  );
  const rows = [{ ts: "2026-01-01T00:00:00Z", n: 0 }];
  const body = JSON.stringify({ segments: [{ stream: "counter", from: null, to: "2026-01-01T00:00:01Z", rows }] });
  await sendSegment(urls[0], body, "counts");
  const page = await openConsole(browser, `${urls[0]}/#/queries/quotients`, token);
  await page.getByText("expression errors in the scans").waitFor();
  await runCommand(directory, "sql", "-e", "ALTER SITE 'counter' PAUSE");
  await page.getByText("counts in r01 (site counter): paused").waitFor();
  await runCommand(directory, "sql", "-e", "ALTER STREAM 'counter' INTO counts CLOSE");
  await page.locator("section[aria-label=quotients] .badge.ended").waitFor();
  await page.close();
});

test("a failure keeps the rows, and an unreachable record is not shown as empty", async () => {
  const page = await openConsole(browser, urls[0], token);
  const row = { id: "1", time: "2026-01-01T00:00:00Z", values: { label: "stored" } };
  const events = [
    { type: "stable", from: null, to: "2026-01-01T00:00:01Z", rows: [row] },
    { type: "error", code: "conflict", message: "the query has failed" },
  ];
  const body = events.map((event) => `${JSON.stringify(event)}\n`).join("");
  await page.route("**/transients/events*", (route) => route.fulfill({ body }));
  await page.getByRole("link", { name: "transients" }).click();
  await page.locator("div:has(> .error)").getByRole("cell", { name: "stored" }).first().waitFor();

  await page.route("**/transients/status", async (route) => {
    const status = await (await route.fetch()).json();
    status.queries[0].fragments = [];
    await route.fulfill({ json: status });
  });
  await page.getByText("no replica of the record answers").waitFor();
  await page.unrouteAll({ behavior: "ignoreErrors" });
  await page.close();
});

test("both sides of a split show tentative rows and the cause, and then the correction", async () => {
  const pages = await Promise.all(
    [urls[0], urls[2]].map((url) => openConsole(browser, `${url}/#/queries/transients`, token)),
  );
  const waitOnBothSides = (selector, state = "attached") =>
    Promise.all(pages.map((page) => page.locator(selector).first().waitFor({ state })));
  await waitOnBothSides(".sky circle.stable");
  await saveScreenshot(pages[0], "stable");

  await runCommand(directory, "cluster", "split", "r01,r02", "r03");
  await waitOnBothSides(".sky circle.tentative");
  await waitOnBothSides(".timeline rect.tentative");
  await pages[0].getByText("detections in r03 (site 2): link").waitFor();
  await pages[1].getByText("detections in r01 (site 0): link").waitFor();
  await pages[1].getByText("No catalog majority").waitFor();
  await saveScreenshot(pages[0], "console");
  const overview = await openConsole(browser, urls[2], token);
  await overview.getByRole("link", { name: "transients" }).waitFor();
  assert.equal(await overview.locator(".regions circle.unreachable").count(), 2);
  await saveScreenshot(overview, "cluster");

  await runCommand(directory, "cluster", "heal");
  await waitOnBothSides(".sky circle.tentative", "detached");
  await waitOnBothSides("section[aria-label=transients] .badge.stable");
  const origins = await pages[0].evaluate(() =>
    performance.getEntriesByType("resource").map((entry) => new URL(entry.name).origin),
  );
  assert.deepEqual([...new Set(origins)], [urls[0]]);
});
