// Usage: node check_dashboard.js SCENARIO PARAMETERS_JSON. dashboard_test.go starts the cluster.
const assert = require("node:assert/strict");
const { execFileSync } = require("node:child_process");
const { once } = require("node:events");
const fs = require("node:fs");
const tls = require("node:tls");
const { chromium } = require("playwright-core");

const parameters = JSON.parse(process.argv[3]);
const [firstNode, secondNode] = parameters.nodes;
const MARKUP_NAME = `<img src=x onerror="document.title='executed'"> & #?/é%20`;

function runSunkv(...words) {
  execFileSync(parameters.binary, words);
}

/** Opens a page that records script errors, policy violations and requests to other origins in problems. */
async function openPage(browser, origin, problems, httpCredentials) {
  const page = await browser.newPage({ httpCredentials, ignoreHTTPSErrors: true, viewport: { width: 1440, height: 900 } });
  page.setDefaultTimeout(60_000);
  page.on("pageerror", (error) => problems.push(error.message));
  page.on("console", (message) => message.type() === "error" && !message.text().startsWith("Failed to load resource") && problems.push(message.text()));
  page.on("request", (request) => request.url().startsWith(origin) || problems.push(request.url()));
  return page;
}

async function waitForText(page, selector, text) {
  await page.locator(selector, { hasText: text }).first().waitFor();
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
  await waitForText(page, "#summary", "Healthy");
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
  await waitForText(page, "#demand .series", /^dpeak \d+(\.\d)?K\/h$/);
  await saveScreenshot(page, "late");
}

async function main() {
  const browser = await chromium.launch({ executablePath: parameters.browserPath, args: ["--disable-quic"] });
  const problems = [];
  try {
    await { secured: checkSecuredCluster, late: checkLateWave }[process.argv[2]](browser, problems);
  } finally {
    await browser.close();
    assert.deepEqual(problems, []);
  }
}

main().catch((error) => {
  console.error(error);
  process.exit(1);
});
