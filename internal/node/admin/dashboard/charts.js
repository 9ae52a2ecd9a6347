// The charts of demand, links and the staging backlog.

import { createHTML, createSVG, measureChartWidth, renderEmpty, renderPanel, renderTable } from "./dom.js";
import { HOUR_MS, formatBytes, formatClock, formatCount, formatDuration, formatQuantity, sumBy } from "./format.js";

/** @import { Overview, Region } from "./api.js" */

const STEP_MS = HOUR_MS / 4;
const MAX_LISTED_LINK_COUNT = 7;
const MIN_LINK_SCALE_MBIT_S = 0.1;

/** @param {Overview} overview @param {Region[]} regions */
export function renderDemand(overview, regions) {
  const [width, height, left, bottom] = [measureChartWidth("demand", 680), 430, 96, 410];
  const now = Date.parse(overview.time);
  const rowHeight = (bottom - 16) / regions.length;
  /** @param {number} time */
  const toX = (time) => left + (width - left) * Math.min(Math.max((time - now) / (48 * HOUR_MS) + 0.5, 0), 1);
  const rows = regions.map(({ name, demand, answer_count }, index) => {
    const baseline = 16 + rowHeight * (index + 1);
    const actual = demand.actual_reads.slice(0, -1);
    const peak = Math.max(0, ...actual, ...demand.forecast_reads);
    const peakSource = actual.includes(peak) ? "actual" : "forecast";
    /** @param {number[]} values */
    const listPoints = (values) => values.map((value, step) =>
      `${toX(Date.parse(demand.start) + (step + 0.5) * STEP_MS).toFixed(1)},${(baseline - (rowHeight * 0.85) * value / Math.max(peak, 1)).toFixed(1)}`).join(" ");
    const end = toX(Date.parse(demand.start) + (actual.length - 0.5) * STEP_MS);
    return createSVG("g", { class: "series" },
      createSVG("line", { class: "axis", x1: 0, x2: width, y1: baseline, y2: baseline }),
      createSVG("polygon", { class: "actual", points: `${left},${baseline} ${listPoints(actual)} ${end},${baseline}` }),
      createSVG("polyline", { class: "forecast", points: listPoints(demand.forecast_reads) }),
      createSVG("text", { class: "name", y: baseline - rowHeight / 2 - 6 }, name),
      createSVG("text", { class: "detail", y: baseline - rowHeight / 2 + 8 }, peak >= 0.5 && `${peakSource} peak`),
      createSVG("text", { class: "detail", y: baseline - rowHeight / 2 + (peak >= 0.5 ? 21 : 8) }, peak >= 0.5 ? `${formatCount(peak * 4)}/h` : answer_count > 0 ? "no reads" : "no answer"));
  });
  const tickCount = width < 480 ? 4 : 8;
  const tickMs = 48 * HOUR_MS / tickCount;
  const ticks = Array.from({ length: tickCount }, (_, index) => (Math.ceil(now / tickMs) - tickCount / 2 + index) * tickMs).map((time) =>
    createSVG("g", {},
      createSVG("line", { class: "grid", x1: toX(time), x2: toX(time), y1: 16, y2: bottom }),
      createSVG("text", { class: "tick", x: Math.min(toX(time), width - 16), y: height - 4 }, formatClock(time))));
  return renderPanel("demand", "Forecast and actual reads", [["demand", "actual"], ["forecast", "forecast"]],
    createSVG("svg", { viewBox: `0 0 ${width} ${height}`, role: "group", "aria-label": "Reads of the last and the next 24 hours" },
      ticks, rows,
      createSVG("line", { class: "now", x1: toX(now), x2: toX(now), y1: 16, y2: bottom }),
      createSVG("text", { class: "tick", x: toX(now), y: 11 }, "now")));
}

/** @param {Record<string, number>} rates @param {number} scale */
function renderLinkBar(rates, scale) {
  let offset = 0;
  const segments = Object.keys(rates).map((name) => {
    const share = 100 * rates[name] / scale;
    offset += share;
    return createSVG("rect", { class: name, x: `${offset - share}%`, width: `${share}%`, height: "100%" },
      createSVG("title", {}, `${name}: ${rates[name].toFixed(2)} Mbit/s`));
  });
  return createSVG("svg", { class: "bar" }, segments);
}

/** @param {Overview} overview */
export function renderLinks(overview) {
  const links = overview.regions
    .flatMap((from) => Object.entries(from.sent_mbit_s).map(([to, rates]) => ({ from, to, rates, total: sumBy(Object.values(rates), (rate) => rate) })))
    .sort((a, b) => b.total - a.total);
  const scale = Math.max(links[0]?.total ?? 0, MIN_LINK_SCALE_MBIT_S);
  const listed = links.slice(0, MAX_LISTED_LINK_COUNT);
  const capacity = overview.link_mbit_s;
  const rows = listed.map(({ from, to, rates, total }) => [
    `${from.name} → ${to}`, `${Math.round(from.round_trip_ms[to] ?? 0)} ms`, renderLinkBar(rates, scale), total.toFixed(2),
    capacity > 0 ? `${Math.round(100 * total / capacity)}%` : "–",
  ]);
  const headings = [`Busiest ${listed.length} of ${links.length}`, "RTT", "Traffic by class", "Mbit/s", capacity > 0 ? `of ${Number(capacity.toPrecision(3))}` : "Use"];
  return renderPanel("links", "Links", Object.keys(links[0]?.rates ?? {}).map((name) => [name, name]),
    links.length === 0 ? renderEmpty("No traffic has been measured yet.") : renderTable(headings, rows));
}

/** @param {Overview} overview */
function renderDueCopies(overview) {
  const [width, height, bottom] = [measureChartWidth("staging", 420), 150, 130];
  const hours = Array.from({ length: Math.max(...overview.regions.map((region) => region.due_copies.length)) }, (_, hour) =>
    overview.regions.flatMap((region) => region.due_copies[hour] ?? []));
  const peak = Math.max(0, ...hours.map((entries) => sumBy(entries, (due) => due.bytes)));
  const pitch = width / hours.length;
  const bars = hours.map((entries, hour) => {
    const [bytes, lateBytes] = [sumBy(entries, (due) => due.bytes), sumBy(entries, (due) => due.late_bytes)];
    const barHeight = bytes > 0 ? Math.max((bottom - 18) * bytes / peak, 2) : 0;
    const shape = { x: hour * pitch + 1, width: pitch - 2, y: bottom - barHeight };
    const copies = formatQuantity(sumBy(entries, (due) => due.count), "copy", "copies");
    return createSVG("g", {},
      createSVG("title", {}, `Due in ${hour} h: ${copies}, ${formatBytes(bytes)}, ${sumBy(entries, (due) => due.late_count)} late`),
      createSVG("rect", { class: "timely", ...shape, height: barHeight }),
      createSVG("rect", { class: "late", ...shape, height: barHeight * lateBytes / Math.max(bytes, 1) }),
      hour % 6 === 0 && createSVG("text", { class: "detail", x: shape.x, y: height - 4 }, hour === 0 ? "due now" : `in ${hour} h`));
  });
  return createSVG("svg", { viewBox: `0 0 ${width} ${height}`, role: "group", "aria-label": "Bytes to copy by deadline" },
    createSVG("line", { class: "grid", x1: 0, x2: width, y1: 18, y2: 18 }),
    createSVG("text", { class: "detail", y: 12 }, peak > 0 && formatBytes(peak)),
    createSVG("line", { class: "axis", x1: 0, x2: width, y1: bottom, y2: bottom }), bars);
}

/** @param {Overview} overview */
export function renderStaging(overview) {
  const backlogs = overview.regions.map((region) => region.staging);
  const copyCount = sumBy(backlogs, (backlog) => backlog.shard_count);
  const lateCount = sumBy(backlogs, (backlog) => backlog.late_shard_count);
  const blockedCount = sumBy(backlogs, (backlog) => backlog.blocked_shard_count);
  const seconds = Math.max(...backlogs.map((backlog) => backlog.estimated_seconds)) * overview.speed;
  const remaining = `${formatQuantity(copyCount, "copy", "copies")}, ${formatBytes(sumBy(backlogs, (backlog) => backlog.remaining_bytes))} left`;
  const verdict = createHTML("b", { class: lateCount > 0 ? "failed" : "healthy" }, lateCount > 0 ? `${formatCount(lateCount)} will be late.` : "None will be late.");
  const progress = copyCount > blockedCount ? [`, done in about ${formatDuration(seconds)}. `, verdict] : ["."];
  const blocked = blockedCount > 0 && createHTML("b", { class: "failed" }, ` ${formatQuantity(blockedCount, "is", "are")} waiting for a region.`);
  return renderPanel("staging", "Staging backlog by deadline", [["timely", "on time"], ["late", "late"]],
    createHTML("p", {}, copyCount === 0 ? "No copy is waiting." : [remaining, ...progress, blocked]),
    renderDueCopies(overview));
}
