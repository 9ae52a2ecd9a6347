// The diagram of regions, with their demand, their leases and the handoffs between them.

import { createSVG, measureChartWidth, renderPanel } from "./dom.js";
import { formatCount, formatQuantity, sumBy } from "./format.js";

/** @import { Overview, Region } from "./api.js" */
/** @typedef {{x: number, y: number}} Point */
/** @typedef {{center: Point, radius: number, isNarrow: boolean}} Layout */

const MAX_WIDTH = 640;
/** Below this width, the diagram is upright, and each label has more lines. */
const MIN_LANDSCAPE_WIDTH = 560;
/** Round trips are compared in multiples of this, so that jitter does not reorder regions. */
const ROUND_TRIP_STEP_MS = 10;

/**
 * Starts at the answering node's region and continues with the nearest one, which approximates the order of time zones.
 * @param {Overview} overview
 */
export function orderRegions(overview) {
  const remaining = [...overview.regions];
  const ordered = remaining.splice(Math.max(remaining.findIndex((region) => region.name === overview.region), 0), 1);
  while (remaining.length > 0) {
    const roundTrips = ordered[ordered.length - 1].round_trip_ms;
    const distances = remaining.map((region) => Math.round(roundTrips[region.name] / ROUND_TRIP_STEP_MS));
    ordered.push(...remaining.splice(distances.indexOf(Math.min(...distances)), 1));
  }
  return ordered;
}

/** @param {Point} from @param {Point} toward @param {number} distance @returns {Point} */
function movePoint(from, toward, distance) {
  const share = distance / Math.hypot(toward.x - from.x, toward.y - from.y);
  return { x: from.x + (toward.x - from.x) * share, y: from.y + (toward.y - from.y) * share };
}

/** Draws an arrow that bends to one side, so that opposite directions do not overlap.
 * @param {Point} from @param {Point} to @param {Layout} layout @param {number} count @param {number} maxCount @param {string} label */
function renderHandoffs(from, to, { center, radius }, count, maxCount, label) {
  const control = {
    x: (from.x + to.x) * 0.4 + center.x * 0.2 + (to.y - from.y) * 0.12,
    y: (from.y + to.y) * 0.4 + center.y * 0.2 - (to.x - from.x) * 0.12,
  };
  const start = movePoint(from, control, radius + 8);
  const end = movePoint(to, control, radius + 16);
  const middle = { x: (start.x + 2 * control.x + end.x) / 4, y: (start.y + 2 * control.y + end.y) / 4 };
  const d = `M${start.x},${start.y} Q${control.x},${control.y} ${end.x},${end.y}`;
  return createSVG("g", { class: "handoffs" },
    createSVG("title", {}, label),
    createSVG("path", { d, "stroke-width": 1.5 + 3 * count / maxCount, "marker-end": "url(#arrow)" }),
    createSVG("text", { x: middle.x, y: middle.y + 4 }, formatCount(count)));
}

/** @param {Region} region @param {Point} point @param {Layout} layout @param {number} demandShare @param {number} leaseCount */
function renderRegion(region, point, { center, radius, isNarrow }, demandShare, leaseCount) {
  const isSilent = region.answer_count === 0;
  const state = isSilent ? "failed" : region.warning_count > 0 ? "degraded" : "";
  /** @param {string} className @param {number} offset @param {number} count */
  const renderArc = (className, offset, count) => createSVG("circle", {
    class: `arc ${className}`, r: radius, pathLength: leaseCount, "stroke-dasharray": `${count} ${leaseCount}`, "stroke-dashoffset": -offset,
  });
  const leases = [formatQuantity(region.leader_count, "leader"), formatQuantity(region.read_lease_count, "read lease")];
  const details = isSilent ? ["does not answer"] : isNarrow ? leases : [leases.join(" · ")];
  const labelY = point.y < center.y - 1 ? -radius - 13 - 15 * details.length : radius + 22;
  return createSVG("g", { class: `region ${state}`, transform: `translate(${point.x},${point.y})` },
    createSVG("circle", { class: "track", r: radius }),
    createSVG("circle", { class: "demand", r: radius * 0.86, "fill-opacity": 0.7 * demandShare }),
    renderArc("leader", 0, region.leader_count),
    renderArc("reader", region.leader_count, region.read_lease_count),
    createSVG("text", { class: "value", y: 3 }, isSilent ? "–" : formatCount(region.requests.reads)),
    createSVG("text", { class: "unit", y: 16 }, isSilent ? "" : "reads/s"),
    createSVG("text", { class: "name", y: labelY }, region.name),
    details.map((detail, index) => createSVG("text", { class: "detail", y: labelY + 15 * (index + 1) }, detail)));
}

/** @param {Region[]} regions */
export function renderRegions(regions) {
  const width = measureChartWidth("regions", MAX_WIDTH);
  const isNarrow = width < MIN_LANDSCAPE_WIDTH;
  // The greatest distances of a region from the center leave space for its labels.
  const maxOffset = isNarrow ? { x: width / 2 - 52, y: Math.min(170, 32 * regions.length) } : { x: width / 2 - 90, y: 130 };
  const center = { x: width / 2, y: maxOffset.y + (isNarrow ? 100 : 85) };
  const layout = { center, isNarrow, radius: Math.min(40, 280 / regions.length) };
  const angles = regions.map((_, index) => 2 * Math.PI * (index / regions.length - (isNarrow ? 0.25 : 0)));
  /** @param {(angle: number) => number} project @param {number} angle */
  const normalizeOffset = (project, angle) => project(angle) / Math.max(0.5, ...angles.map((other) => Math.abs(project(other))));
  const points = angles.map((angle) =>
    ({ x: center.x + maxOffset.x * normalizeOffset(Math.cos, angle), y: center.y + maxOffset.y * normalizeOffset(Math.sin, angle) }));
  const maxReads = Math.max(1, ...regions.map((region) => region.requests.reads));
  const maxCount = Math.max(1, ...regions.flatMap((region) => Object.values(region.handoff_counts)));
  const leaseCount = Math.max(1, sumBy(regions, (region) => region.leader_count), ...regions.map((region) => region.leader_count + region.read_lease_count));
  const arrows = regions.flatMap((from, fromIndex) => regions.map((to, toIndex) => {
    const count = from.handoff_counts[to.name];
    const label = `${formatQuantity(count, "handoff")} from ${from.name} to ${to.name} in the last hour`;
    return from !== to && count > 0 && renderHandoffs(points[fromIndex], points[toIndex], layout, count, maxCount, label);
  }));
  const arrowhead = createSVG("marker", { id: "arrow", viewBox: "0 0 10 10", refX: 3, refY: 5, markerWidth: 13, markerHeight: 13, markerUnits: "userSpaceOnUse", orient: "auto" },
    createSVG("path", { d: "M0,0 L10,5 L0,10 Z" }));
  return renderPanel("regions", "Demand and leases", [["demand", "reads"], ["leader", "leaders"], ["reader", "read leases"], ["handoff", "handoffs, last hour"]],
    createSVG("svg", { viewBox: `0 0 ${width} ${2 * center.y}`, role: "group", "aria-label": "Regions" },
      arrowhead,
      createSVG("g", {}, arrows),
      regions.map((region, index) => renderRegion(region, points[index], layout, region.requests.reads / maxReads, leaseCount))));
}
