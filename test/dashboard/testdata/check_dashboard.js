// Usage: node check_dashboard.js SCENARIO PARAMETERS_JSON. dashboard_test.go starts the cluster.
const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const { once } = require("node:events");
const fs = require("node:fs");
const tls = require("node:tls");
const { isDeepStrictEqual } = require("node:util");
const { chromium } = require("playwright-core");

const parameters = JSON.parse(process.argv[3]);
const [firstNode, secondNode] = parameters.nodes;
const TIMEOUT_MS = 60_000;
const MARKUP_NAME = `<img src=x onerror="document.title='executed'"> & #?/é%20`;

function runSunkv(...words) {
  execFileSync(parameters.binary, words);
}

/** Opens a page that records script errors, policy violations and requests to other origins in problems. */
async function openPage(browser, origin, problems, httpCredentials) {
  const page = await browser.newPage({ httpCredentials, ignoreHTTPSErrors: true, viewport: { width: 1440, height: 900 } });
  page.setDefaultTimeout(TIMEOUT_MS);
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => message.type() === "error" && !message.text().startsWith("Failed to load resource") && problems.push(message.text()));
  page.on("request", (request) => request.url().startsWith(origin) || problems.push(request.url()));
  return page;
}

async function waitForText(page, selector, text) {
  await page.locator(selector, { hasText: text }).first().waitFor().catch(async (cause) => {
    throw new Error(`${page.url()} shows:\n${await page.locator("body").innerText()}`, { cause });
  });
}

async function saveScreenshot(page, name) {
  if (parameters.screenshotDirectory) {
    await page.screenshot({ path: `${parameters.screenshotDirectory}/${name}.png`, fullPage: true });
  }
}

/** Writes and reads a key of the shard every 200 ms, until the returned function is called. */
async function startRequests(shard) {
  const readFile = (name) => fs.readFileSync(`${parameters.adminDirectory}/../client/${name}`, "utf8").trim();
  const [host, port] = firstNode.client_address.split(":");
  const socket = tls.connect({ host, port, ca: readFile("ca.crt") }).resume();
  await once(socket, "secureConnect");
  const sendCommand = (...words) => socket.write(`*${words.length}\r\n${words.map((word) => `$${Buffer.byteLength(word)}\r\n${word}\r\n`).join("")}`);
  sendCommand("AUTH", readFile("client-password"));
  const timer = setInterval(() => {
    sendCommand("SET", `{${shard}}key`, "value");
    sendCommand("GET", `{${shard}}key`);
  }, 200);
  return () => {
    clearInterval(timer);
    socket.destroy();
  };
}

async function checkShardPages(page) {
  const stopRequests = await startRequests(MARKUP_NAME);
  await waitForText(page, "#busiest a", MARKUP_NAME);
  await waitForText(page, "#regions .region", /1 leader/);
  await page.locator("#busiest a").click();
  await waitForText(page, "#reasons", `${firstNode.region} is active`);
  stopRequests();
  assert.equal(await page.locator("h1").textContent(), MARKUP_NAME);
  runSunkv("shard", "pin", MARKUP_NAME, "--leader", secondNode.region, "--readers", firstNode.region, "--wait",
    "--admin", firstNode.admin_address, "--certs-dir", parameters.adminDirectory);
  await waitForText(page, "#reasons", `pinned to ${secondNode.region}`);
  await waitForText(page, "#placement tr", `${firstNode.region}read lease`);
  await saveScreenshot(page, "shard");

  await page.getByLabel("Shard name").fill("missing");
  await page.keyboard.press("Enter");
  await waitForText(page, "main", "No shard has this name");
  await page.getByText("← Cluster").click();
  await waitForText(page, "#handoffs tr", `${MARKUP_NAME}${firstNode.region} → ${secondNode.region}`);
  await waitForText(page, "#regions .handoffs", `from ${firstNode.region} to ${secondNode.region}`);
  await waitForText(page, "#regions .region", "1 read lease");
  assert.equal(await page.locator("main img").count(), 0);
  assert.equal(await page.title(), "sunkv");
}

async function checkFailures(page) {
  runSunkv("dev", "fault", "kill", secondNode.name, "--dir", parameters.directory);
  await waitForText(page, "#warnings", `node ${secondNode.name} does not answer`);
  await waitForText(page, "#regions .region.failed", secondNode.region);
  await saveScreenshot(page, "failed-region");
  await page.setViewportSize({ width: 390, height: 800 });
  assert.equal(await page.evaluate(() => document.documentElement.scrollWidth), 390);
  await saveScreenshot(page, "narrow");

  runSunkv("dev", "fault", "kill", firstNode.name, "--seconds", "6", "--dir", parameters.directory);
  await waitForText(page, "#error", "does not answer");
  await page.locator("#error").waitFor({ state: "hidden" });
}

async function checkSecuredCluster(browser, problems) {
  const origin = `https://${firstNode.admin_address}/`;
  const anonymousPage = await openPage(browser, origin, problems, { username: "admin", password: "wrong" });
  for (const path of ["", "dashboard/main.js", "v1/overview"]) {
    assert.equal((await anonymousPage.request.get(origin + path)).status(), 401);
  }

  const password = fs.readFileSync(`${parameters.adminDirectory}/admin-password`, "utf8").trim();
  const page = await openPage(browser, origin, problems, { username: "admin", password });
  const response = await page.goto(origin);
  assert.match(response.headers()["content-security-policy"], /^default-src 'none'; script-src 'self';/);
  const { blocks, bfree, bavail } = fs.statfsSync(parameters.directory);
  const isDiskFilling = bavail < 0.15 * (blocks - bfree + bavail);
  await (isDiskFilling ? waitForText(page, "#warnings", "disk_filling") : waitForText(page, "#summary", "Healthy"));
  await waitForText(page, "#busiest", "No shard has been read");
  await waitForText(page, "#staging", "No copy is waiting");
  await waitForText(page, "#links", "Busiest 6 of 6");
  assert.equal(await page.locator("#regions .region").count(), parameters.nodes.length);
  await saveScreenshot(page, "empty");
  await checkShardPages(page);
  await checkFailures(page);
}

async function checkLateWave(browser, problems) {
  const origin = `http://${firstNode.admin_address}/`;
  const page = await openPage(browser, origin, problems);
  await page.goto(origin);
  await waitForText(page, "#warnings", "staging_late");
  await waitForText(page, "#staging", /\d+ will be late/);
  await page.locator("#staging rect.late:visible").first().waitFor();
  await waitForText(page, "#demand .series", /^dforecast peak\d+(\.\d)?K\/h$/);
  await saveScreenshot(page, "late");
}

/** @typedef {import("playwright-core").Page} Page */

/** @param {string[]} words */
function runAdminCommand(...words) {
  runSunkv(...words, "--admin", firstNode.admin_address);
}

/** @param {string[]} words */
function injectFault(...words) {
  runSunkv("dev", "fault", ...words, "--dir", parameters.directory);
}

/** @param {{is_failover?: boolean}[]} changes */
function formatLeaderChanges(changes) {
  const failoverCount = changes.filter((change) => change.is_failover).length;
  return `Handoffs${changes.length - failoverCount}and ${failoverCount} failover${failoverCount === 1 ? "" : "s"} in the last hour`;
}

/**
 * Waits until the cluster page lists expectedRow, and the counters of both pages equal the recorded leader changes.
 * The counts are not constants, because a node that gets no CPU for a second causes a real failover.
 * @param {Page} clusterPage @param {Page} shardPage @param {RegExp} expectedRow
 */
async function waitForLeaderChange(clusterPage, shardPage, expectedRow) {
  await waitForText(clusterPage, "#handoffs tr", expectedRow);
  for (const deadline = Date.now() + TIMEOUT_MS; ; await clusterPage.waitForTimeout(200)) {
    const overview = await (await fetch(`http://${firstNode.admin_address}/v1/overview`)).json();
    const changes = overview.regions.flatMap((region) => region.recent_handoffs);
    const expected = [changes, changes.filter((change) => change.shard === "acme")].map(formatLeaderChanges);
    const actual = await Promise.all([clusterPage, shardPage].map((page) => page.locator(".tile", { hasText: /^Handoffs/ }).textContent()));
    if (isDeepStrictEqual(actual, expected) || Date.now() > deadline) {
      return assert.deepEqual(actual, expected);
    }
  }
}

/** @param {Page} clusterPage @param {Page} shardPage */
async function checkPagesAgree(clusterPage, shardPage) {
  runAdminCommand("shard", "pin", "acme", "--leader", "singapore", "--wait");
  await waitForLeaderChange(clusterPage, shardPage, /^acme\w+ → singapore\d/);
  // The average of 40 reads decays by less than one read a minute.
  await waitForText(clusterPage, "#busiest tr", /^acmetokyo(3[7-9]|4[01])$/);
  await waitForText(shardPage, "#placement tr:has-text('tokyo') td:nth-child(3)", /^(3[7-9]|4[01])$/);
}

/** @param {Page} page */
async function checkFocusFollowsShard(page) {
  await page.locator("#handoffs a", { hasText: "acme" }).first().focus();
  runAdminCommand("shard", "pin", "globex", "--leader", "oregon", "--wait");
  await waitForText(page, "#handoffs tr", /^globex\w+ → oregon/);
  await page.keyboard.press("Enter");
  assert.equal(await page.locator("h1").textContent(), "acme");
  await page.getByText("← Cluster").click();
}

/** @param {Page} page */
async function checkLearnersAndHints(page) {
  const [start, end] = [3, 6].map((hours) => new Date(Date.now() + hours * 3_600_000).toISOString());
  runAdminCommand("hint", "add", "acme", "--region", "virginia", "--start", start, "--end", end);
  runAdminCommand("shard", "pin", "acme", "--leader", "singapore", "--readers", "tokyo,oregon,mumbai,virginia", "--wait");
  await waitForText(page, "#placement tr", "virginiaread lease, learner");
  await waitForText(page, "#placement tr", "tokyoread lease, voter");
  await waitForText(page, "#hints tr", `virginia${start.slice(0, 10)}`);
  await saveScreenshot(page, "learners");
}

/** @param {Page} page @param {string} name */
async function checkNarrowLayout(page, name) {
  await page.setViewportSize({ width: 390, height: 800 });
  await page.waitForFunction(() => [...document.querySelectorAll("svg text")].every((text) =>
    !text.checkVisibility() || parseFloat(getComputedStyle(text).fontSize) * text.getScreenCTM().a >= 10.9));
  await saveScreenshot(page, name);
  assert.ok(await page.locator("svg text").count() > 0);
  const clipped = await page.locator("html, #placement .scroll").evaluateAll((elements) => elements.filter((element) => element.scrollWidth > element.clientWidth).length);
  assert.equal(clipped, 0);
  await page.setViewportSize({ width: 1440, height: 900 });
}

/** @param {Page} clusterPage @param {Page} shardPage */
async function checkPinToDeadRegion(clusterPage, shardPage) {
  injectFault("kill", "frankfurt");
  runAdminCommand("shard", "pin", "acme", "--leader", "frankfurt");
  await waitForText(shardPage, ".title .badge.degraded", "waiting for frankfurt");
  await waitForText(clusterPage, "#warnings", "pin_blocked");
  await waitForText(clusterPage, "#staging", "1 is waiting for a region");
  await saveScreenshot(shardPage, "blocked-shard");
  await saveScreenshot(clusterPage, "blocked-cluster");
}

/** @param {Page} clusterPage @param {Page} shardPage */
async function checkLossOfVoters(clusterPage, shardPage) {
  injectFault("kill", "singapore");
  await waitForLeaderChange(clusterPage, shardPage, /^acmesingapore → \w+ \(failover\)/);
  const voterRegions = await shardPage.locator(".tile", { hasText: "Size" }).textContent();
  injectFault("kill", ["mumbai", "oregon", "virginia"].find((region) => voterRegions.includes(region)));
  await waitForText(shardPage, "#next-steps", "sunkv shard copies 'acme'");
  await waitForText(shardPage, "#warnings", "shards_leaderless");
  await waitForText(shardPage, "#summary", /\d+ warnings/);
  await waitForText(shardPage, "#next-steps", "Last error");
  assert.doesNotMatch(await shardPage.locator("#next-steps").textContent(), /recover/);
  await saveScreenshot(shardPage, "unavailable");
}

/** The shard "spread" is last in each region, and first in total. */
async function checkRankingsSumRegions(browser, origin, problems) {
  const page = await openPage(browser, origin, problems);
  await page.route("**/v1/overview", async (route) => {
    const overview = await (await route.fetch()).json();
    for (const region of overview.regions) {
      const entries = [...[1, 2, 3].map((index) => [`${region.name}-${index}`, 200]), ["spread", 100]];
      region.busiest_shards = entries.map(([shard, value]) => ({ shard, reads_per_hour: value }));
      region.rankings.writes = entries.map(([shard, value]) => ({ shard, value }));
    }
    await route.fulfill({ json: overview });
  });
  await page.goto(origin);
  for (const panel of ["#busiest", "#most-written"]) {
    await waitForText(page, `${panel} tr:has(td) >> nth=0`, /^spread[abc], [abc], [abc]300$/);
  }
  await page.unrouteAll({ behavior: "wait" });
  await page.close();
}

async function checkRankingsAndCutLink(browser, problems) {
  const origin = `http://${firstNode.admin_address}/`;
  const page = await openPage(browser, origin, problems);
  // An empty name selects the cluster's page.
  await page.goto(`${origin}#shard=`);
  await waitForText(page, "#slow-reads tr", `${parameters.shard}aremote`);
  await waitForText(page, "#most-written tr", `${parameters.shard}a`);
  await waitForText(page, "#largest tr", `${parameters.shard}50`);
  await waitForText(page, "#fullest tr", secondNode.name);
  await saveScreenshot(page, "rankings");
  await checkNarrowLayout(page, "rankings-narrow");
  await page.setViewportSize({ width: 390, height: 800 });
  assert.ok(await page.locator("a.shard").evaluateAll((links) => links.every((link) => link.scrollWidth <= link.clientWidth)), "a shard name is truncated");
  await page.setViewportSize({ width: 1440, height: 900 });

  await checkRankingsSumRegions(browser, origin, problems);

  // A region that has just failed delays the overview, although the page's own node answers.
  let releaseOverview;
  const released = new Promise((resolve) => { releaseOverview = resolve; });
  await page.route("**/v1/overview", (route) => released.then(() => route.continue()));
  await waitForText(page, "body:not(.stale) #coverage", "Waiting for reports from other nodes");
  releaseOverview();

  injectFault("partition", "a/b");
  await waitForText(page, "#warnings", "region b does not answer a, but answers c");
  await waitForText(page, ".tile", "Nodes up3 of 3");
  await saveScreenshot(page, "cut-link");
  injectFault("kill", "b");
  await waitForText(page, "#coverage", /Partial counts.*1 node in b/);
  await saveScreenshot(page, "partial");
  injectFault("kill", "c");
  await page.goto(`${origin}#shard=missing`);
  await waitForText(page, "#next-steps", "Check the spelling");
  assert.doesNotMatch(await page.locator("#next-steps").textContent(), /recover/);
}

/** The pause ends before a request times out. @param {Page} page */
async function checkPausedNode(page) {
  await page.locator("#error").waitFor({ state: "hidden" });
  injectFault("pause", firstNode.name, "--seconds", "7");
  await waitForText(page, ".stale #error", "is not current");
  await page.locator("#error").waitFor({ state: "hidden" });
}

/** @param {import("playwright-core").Browser} browser @param {string[]} problems */
async function checkMovesAndFailures(browser, problems) {
  const origin = `http://${firstNode.admin_address}/`;
  const [clusterPage, shardPage] = [await openPage(browser, origin, problems), await openPage(browser, origin, problems)];
  await clusterPage.goto(origin);
  await shardPage.goto(`${origin}#shard=acme`);
  await checkPagesAgree(clusterPage, shardPage);
  await checkFocusFollowsShard(clusterPage);
  await checkLearnersAndHints(shardPage);
  await checkNarrowLayout(clusterPage, "narrow-cluster");
  await checkNarrowLayout(shardPage, "narrow-shard");
  await checkPinToDeadRegion(clusterPage, shardPage);
  await checkLossOfVoters(clusterPage, shardPage);
  await checkPausedNode(shardPage);
}

async function main() {
  const browser = await chromium.launch({ executablePath: parameters.browserPath, args: ["--disable-quic"] });
  const problems = [];
  try {
    await { secured: checkSecuredCluster, late: checkLateWave, rankings: checkRankingsAndCutLink, failures: checkMovesAndFailures }[process.argv[2]](browser, problems);
  } finally {
    await browser.close();
    assert.deepEqual(problems, []);
  }
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
