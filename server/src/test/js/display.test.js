// What the console shows for given responses of a node.
import assert from "node:assert/strict";
import { after, before, test } from "node:test";
import { launchBrowser, openConsole } from "./browser.js";
import { formatEvent, formatTime, startFakeNode } from "./fake-node.js";

let browser;

before(async () => {
  browser = await launchBrowser();
});

after(() => browser?.close());

async function openPage(context, fields, fragment = "#/queries/q") {
  const node = await startFakeNode(context, fields);
  const page = await openConsole(browser, `${node.url}/${fragment}`, "token");
  page.setDefaultTimeout(30_000);
  context.after(() => page.close());
  return { node, page };
}

const waitForCell = (page, name) => page.getByRole("cell", { name, exact: true }).first().waitFor();

test("a decimal keeps every digit", async (context) => {
  const values = '{"a":99999999999999.9999,"b":61413.5833347654321,"c":"1 \\"2\\" 3"}';
  const { page } = await openPage(context, { events: [formatEvent("stable", 50, [values])] });
  for (const text of ["99999999999999.9999", "61413.5833347654321", '1 "2" 3']) {
    await waitForCell(page, text);
  }
});

test("the successor of an ended query replaces its rows", async (context) => {
  const { node, page } = await openPage(context, {
    events: [formatEvent("stable", 50, ['{"a":"old"}'], { to: null })],
  });
  await waitForCell(page, "old");
  Object.assign(node, { firstId: 2, events: [formatEvent("stable", 50, ['{"a":"new"}'])] });
  await waitForCell(page, "new");
});

test("the subscription waits until the frontier is known", async (context) => {
  const { node, page } = await openPage(context, {
    isReachable: false,
    events: [formatEvent("stable", 50, ['{"a":7}'])],
  });
  await page.locator(".badge.stalled").waitFor();
  node.isReachable = true;
  await waitForCell(page, "7");
  assert.deepEqual(node.starts, [formatTime(30)]);
});

test("stable rows return after an undo", async (context) => {
  const events = [
    formatEvent("stable", 50, ['{"a":"kept"}']),
    formatEvent("tentative", 51, Array(1000).fill('{"a":"undone"}')),
    formatEvent("undo", 51, []),
  ];
  await waitForCell((await openPage(context, { events })).page, "kept");
});

test("a record with a short retention is shown", async (context) => {
  const { page } = await openPage(context, { isTrimmed: true, events: [formatEvent("stable", 55, ['{"a":7}'])] });
  await waitForCell(page, "7");
});

test("versions are labelled, and NULL differs from its text", async (context) => {
  const versions = [{ row_indexes: [0] }, { row_indexes: [1] }];
  const events = [formatEvent("tentative", 50, ['{"a":null}', '{"a":"NULL"}'], { versions })];
  const { page } = await openPage(context, { events });
  await page.getByText("version 2 of 2").waitFor();
  assert.equal(await page.locator("td i").count(), 1);
});

test("the plot prefers exact column names", async (context) => {
  const events = [formatEvent("stable", 50, ['{"pm_ra":1,"pm_dec":2,"ra":180,"decl":0}'])];
  const { page } = await openPage(context, { events });
  assert.equal(await page.locator(".sky circle").getAttribute("cx"), "0");
});

test("a paused node dims the page, and leaves the outcome of SQL unknown", async (context) => {
  const { node, page } = await openPage(context, {}, "#/sql");
  await page.getByLabel("Statements").waitFor();
  node.isPaused = true;
  await page.getByRole("button", { name: "Run" }).click();
  await page.getByText("may still take effect").waitFor();
  await page.locator("main.stale").waitFor();
});

test("signing out deletes the draft", async (context) => {
  const { page } = await openPage(context, {}, "#/sql");
  await page.getByLabel("Statements").fill("private");
  await page.getByRole("button", { name: "Sign out" }).click();
  assert.equal(await page.evaluate(() => sessionStorage.length), 0);
});

test("a malformed address replaces the page by an error", async (context) => {
  const { node, page } = await openPage(context, {});
  await page.locator(".badge.stable").first().waitFor();
  await page.goto(`${node.url}/#/queries/win%`);
  await page.locator("main .error").waitFor();
  assert.equal(await page.locator(".badge").count(), 0);
});

test("the badge follows the status events", async (context) => {
  const events = ['{"type":"status","state":"tentative"}\n', formatEvent("tentative", 60, ['{"a":7}'])];
  const { page } = await openPage(context, { events });
  await waitForCell(page, "7");
  assert.equal(await page.locator("section[aria-label=q] .badge").innerText(), "tentative");
});

test("rows of an hour ago are shown", async (context) => {
  const events = [formatEvent("stable", -3600, ['{"a":"old"}']), formatEvent("stable", 59, ['{"a":"new"}'])];
  const { page } = await openPage(context, { events });
  await waitForCell(page, "old");
  await waitForCell(page, "new");
});

test("live rows do not wait for the history", async (context) => {
  const events = [formatEvent("stable", 59, ['{"a":"first"}'])];
  const { node, page } = await openPage(context, { events, isHistorySlow: true });
  await waitForCell(page, "first");
  node.responses[0].write(formatEvent("stable", 60, ['{"a":"second"}']));
  await waitForCell(page, "second");
});

test("an error moves the cursor to its position", async (context) => {
  const { page } = await openPage(context, { sqlError: "line 2, column 6: syntax error" }, "#/sql");
  await page.getByLabel("Statements").fill("SHOW VIEWS;\nSHOW TABELS");
  await page.getByRole("button", { name: "Run" }).click();
  await page.getByText("syntax error").waitFor();
  assert.equal(await page.getByLabel("Statements").evaluate((editor) => editor.selectionStart), 17);
});

test("eight query tabs of one node all get rows", async (context) => {
  const node = await startFakeNode(context, { events: [formatEvent("stable", 50, ['{"a":7}'])] });
  const profile = await browser.newContext();
  context.after(() => profile.close());
  for (let tab = 0; tab < 8; tab++) {
    await waitForCell(await openConsole(profile, `${node.url}/#/queries/q`, "token"), "7");
  }
});

const SPLIT_STATUS = { state: "tentative", stable_frontier: formatTime(10), live_frontier: formatTime(120) };

test("a page that is opened late in a split shows the stable rows", async (context) => {
  const events = [
    formatEvent("stable", -3600, ['{"a":"old"}']),
    formatEvent("stable", 9, ['{"a":"recent"}']),
    formatEvent("tentative", 119, ['{"a":"live"}']),
  ];
  const { page } = await openPage(context, { events, statusFields: SPLIT_STATUS });
  for (const text of ["live", "recent", "old"]) {
    await waitForCell(page, text);
  }
});

test("a reconnection keeps the old tentative rows", async (context) => {
  const { node, page } = await openPage(context, {
    events: [formatEvent("tentative", 11, ['{"a":"old"}'])],
    statusFields: { ...SPLIT_STATUS, live_frontier: formatTime(12) },
  });
  await waitForCell(page, "old");
  node.statusFields = { ...SPLIT_STATUS, max_delay: "7s" };
  await page.getByText("Max delay 7s").waitFor();
  node.events.unshift(formatEvent("tentative", 119, ['{"a":"live"}']));
  node.responses[0].destroy();
  await waitForCell(page, "live");
  await waitForCell(page, "old");
});

test("a long outage is read only as far as its rows are shown", async (context) => {
  const events = [
    formatEvent("tentative", 119, Array(1000).fill('{"a":"live"}')),
    formatEvent("tentative", 100, ['{"a":"old"}']),
  ];
  const { page } = await openPage(context, { events, statusFields: SPLIT_STATUS });
  await page.waitForRequest((request) => request.url().endsWith(`/events?from=${formatTime(119)}`));
});

test("the rows of an ended query return after an outage", async (context) => {
  const { node, page } = await openPage(context, { events: [formatEvent("stable", 50, ['{"a":7}'], { to: null })] });
  await waitForCell(page, "7");
  node.isDown = true;
  await page.locator("section[aria-label='Latest rows'] .error").waitFor();
  node.isDown = false;
  await waitForCell(page, "7");
});

test("the stable frontier is unknown without a replica", async (context) => {
  const { page } = await openPage(context, { isReachable: false, statusFields: { stable_frontier: formatTime(0) } });
  await page.getByText("The end of the stable record is unknown").waitFor();
  assert.equal(await page.getByText("Stable up to").count(), 0);
});
