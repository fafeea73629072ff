// Numbers with their units.

const NUMBER_FORMAT = new Intl.NumberFormat("en", { maximumSignificantDigits: 3 });
const TIME_UNITS = [["days", 86400], ["h", 3600], ["min", 60]];
const BYTE_UNITS = ["B", "KiB", "MiB", "GiB", "TiB", "PiB"];

export const formatCount = (count) => Math.round(count).toLocaleString("en");
export const formatRate = (rate) => (rate == null ? "–" : `${NUMBER_FORMAT.format(rate)}/s`);
export const formatTime = (unixMs) => new Date(unixMs).toISOString().slice(11, 19);

export function formatLatency(latencyMs) {
  if (latencyMs == null) return "–";
  const [value, unit] = latencyMs < 1000 ? [latencyMs, "ms"] : [latencyMs / 1000, "s"];
  return `${NUMBER_FORMAT.format(value)} ${unit}`;
}

export function formatDelay(delayS) {
  if (delayS === null) return null;
  const [unit, unitS] = TIME_UNITS.find(([, unitS]) => delayS >= 2 * unitS) ?? ["s", 1];
  return delayS === 0 ? "now" : `in about ${formatCount(delayS / unitS)} ${unit}`;
}

export function formatBytes(sizeBytes) {
  const exponent = Math.min(Math.floor(Math.log2(sizeBytes || 1) / 10), BYTE_UNITS.length - 1);
  return `${NUMBER_FORMAT.format(sizeBytes / 1024 ** exponent)} ${BYTE_UNITS[exponent]}`;
}
