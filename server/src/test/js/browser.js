// Opens the console of a local cluster in headless Chromium.
import { execFile, execFileSync } from "node:child_process";
import { readFileSync } from "node:fs";
import { fileURLToPath } from "node:url";
import { promisify } from "node:util";
import { chromium } from "playwright-core";

const LAUNCHER = fileURLToPath(new URL("../../../../australis", import.meta.url));

export async function runCommand(clusterDirectory, ...commandArguments) {
  const options = { env: { ...process.env, AUSTRALIS_CLUSTER: clusterDirectory }, maxBuffer: 1 << 26 };
  return (await promisify(execFile)(LAUNCHER, commandArguments, options)).stdout;
}

export function readToken(clusterDirectory) {
  return readFileSync(`${clusterDirectory}/admin.token`, "utf8").trim();
}

export function launchBrowser() {
  return chromium.launch({
    executablePath: process.env.CHROMIUM ?? execFileSync("which", ["chromium"], { encoding: "utf8" }).trim(),
  });
}

export async function openConsole(browser, url, token) {
  const page = await browser.newPage({ viewport: { width: 1360, height: 800 } });
  page.setDefaultTimeout(90_000);
  await page.goto(url);
  await page.getByPlaceholder("Token").fill(token);
  await page.getByRole("button", { name: "Sign in" }).click();
  return page;
}
