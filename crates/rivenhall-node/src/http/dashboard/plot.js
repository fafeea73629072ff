// A line plot over time, in SVG.

import { createHtml, createSvg } from "./dom.js";
import { formatTime } from "./format.js";

const [WIDTH, HEIGHT] = [400, 140];
const [LEFT, RIGHT, TOP, BOTTOM] = [56, 398, 8, 122];
const MIN_SPAN_MS = 60_000;
// A node samples once a second, unless it is paused or starved.
const MAX_INTERVAL_S = 2.5;

// Its half is a round number too.
function computeAxisMaximum(value) {
  const power = 10 ** Math.floor(Math.log10(value));
  return power * [1, 2, 3, 4, 6, 8, 10].find((factor) => factor * power >= value);
}

// A missing value or sample leaves a gap. A run starts with a dash, to show an isolated value.
function formatPath(points, field, getX, getY) {
  const formatSegment = (point, index) => {
    if (point[field] == null) return "";
    const position = `${getX(point.unix_ms).toFixed(1)} ${getY(point[field]).toFixed(1)}`;
    const isAfterGap = points[index - 1]?.[field] == null || point.interval_s > MAX_INTERVAL_S;
    return isAfterGap ? `M${position}h-3h3` : `L${position}`;
  };
  return points.map(formatSegment).join("");
}

export function createPlot({ title, series, formatValue }, points) {
  const endMs = points.at(-1)?.unix_ms ?? Date.now();
  const spanMs = Math.max(MIN_SPAN_MS, endMs - (points[0]?.unix_ms ?? endMs));
  const values = points.flatMap((point) => series.map(({ field }) => point[field] ?? 0));
  const maximum = computeAxisMaximum(Math.max(1, ...values));
  const getX = (unixMs) => RIGHT - ((endMs - unixMs) / spanMs) * (RIGHT - LEFT);
  const getY = (value) => BOTTOM - (value / maximum) * (BOTTOM - TOP);
  const createLabel = (x, y, anchor, text) =>
    createSvg("text", { x, y, "text-anchor": anchor }, text);

  const valueAxis = [0, maximum / 2, maximum].flatMap((value) => [
    createSvg("line", { x1: LEFT, x2: RIGHT, y1: getY(value), y2: getY(value) }),
    createLabel(LEFT - 6, getY(value) + 3, "end", formatValue(value)),
  ]);
  const timeAxis = [
    createLabel(LEFT, HEIGHT - 3, "start", formatTime(endMs - spanMs)),
    createLabel((LEFT + RIGHT) / 2, HEIGHT - 3, "middle", formatTime(endMs - spanMs / 2)),
    createLabel(RIGHT, HEIGHT - 3, "end", formatTime(endMs)),
  ];
  const lines = series.map(({ field, tone }) =>
    createSvg("path", { id: field, class: tone, d: formatPath(points, field, getX, getY) }),
  );
  const labels = series.map(({ label, tone }) => createHtml("span", { class: tone }, label));
  const legend = createHtml("span", { class: "legend" }, ...labels);
  const attributes = { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: "img", "aria-label": title };
  return createHtml(
    "div",
    { class: "card" },
    createHtml("div", { class: "heading" }, createHtml("h2", {}, title), legend),
    createSvg("svg", attributes, ...valueAxis, ...timeAxis, ...lines.reverse()),
  );
}
