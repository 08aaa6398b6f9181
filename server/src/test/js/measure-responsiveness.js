// Times the console on a running local cluster. Usage: node measure-responsiveness.js CLUSTER_DIRECTORY [SCREENSHOT_FILE]
import { launchBrowser, openConsole, readToken, runCommand } from "./browser.js";

const [directory, screenshotPath] = process.argv.slice(2);
const { nodes, queries } = JSON.parse(await runCommand(directory, "status", "--json"));
const browser = await launchBrowser();
const page = await openConsole(browser, nodes.at(-1).url, readToken(directory));
await page.evaluate(() => {
  window.taskDurations = [];
  new PerformanceObserver((list) =>
    window.taskDurations.push(...list.getEntries().map((entry) => entry.duration)),
  ).observe({ type: "longtask" });
});

async function printDuration(label, action) {
  const start = performance.now();
  await action();
  console.log(`${label}: ${Math.round(performance.now() - start)} ms`);
}

const queryName = queries.at(-1).name;
const link = page.locator(`a[href="#/queries/${queryName}"]`);
console.log(`${nodes.length} nodes, ${queries.length} queries`);
for (let round = 0; round < 3; round++) {
  await printDuration("cluster page", () => link.waitFor());
  if (screenshotPath) {
    await page.screenshot({ path: screenshotPath });
  }
  await printDuration("filter", () => page.getByPlaceholder("Filter").fill(queryName));
  await link.click();
  await printDuration("query page", () => page.getByText("Budget").waitFor());
  await page.getByRole("link", { name: "Cluster" }).click();
}
console.log(`tasks over 50 ms: ${await page.evaluate(() => window.taskDurations.join(", ") || "none")}`);
await browser.close();
