export const HOUR_MS = 3_600_000;

const countFormat = new Intl.NumberFormat("en", { notation: "compact", maximumSignificantDigits: 3 });
const byteUnits = ["B", "kB", "MB", "GB", "TB", "PB"];

/** @template T @param {T[]} items @param {(item: T) => number} getValue */
export function sumBy(items, getValue) {
  return items.reduce((sum, item) => sum + getValue(item), 0);
}

/** @param {number} count */
export function formatCount(count) {
  return countFormat.format(count < 10 ? Math.round(count * 10) / 10 : Math.round(count));
}

/** @param {number} count @param {string} singular @param {string} plural */
export function formatQuantity(count, singular, plural = `${singular}s`) {
  return `${formatCount(count)} ${count === 1 ? singular : plural}`;
}

/** @param {number} bytes */
export function formatBytes(bytes) {
  const exponent = Math.min(Math.floor(Math.log10(Math.max(bytes, 1)) / 3), byteUnits.length - 1);
  return `${Number((bytes / 1000 ** exponent).toPrecision(3))} ${byteUnits[exponent]}`;
}

/** @param {number} seconds */
export function formatDuration(seconds) {
  const minutes = Math.round(seconds / 60);
  if (seconds < 60) {
    return `${Math.ceil(seconds)} s`;
  }
  return minutes < 60 ? `${minutes} min` : `${Math.floor(minutes / 60)} h ${minutes % 60} min`;
}

/** Returns the time of day in UTC. @param {string | number} time */
export function formatClock(time) {
  return new Date(time).toISOString().slice(11, 16);
}

/** @param {string} time */
export function formatDayAndClock(time) {
  return `${new Date(time).toUTCString().slice(0, 3)} ${formatClock(time)} UTC`;
}
