// Element construction, number formats and SVG charts. Strings always become text nodes, never markup.

function fillElement(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) {
    if (typeof value === "function") element[name] = value;
    else element.setAttribute(name, value);
  }
  element.append(...children.flat(Infinity).filter((child) => child || child === 0));
  return element;
}

const createHtml = (tag, attributes, ...children) => fillElement(document.createElement(tag), attributes, children);
const createSvg = (tag, attributes, ...children) =>
  fillElement(document.createElementNS("http://www.w3.org/2000/svg", tag), attributes, children);

const NUMBER_FORMAT = new Intl.NumberFormat("en-US");
const COMPACT_FORMAT = new Intl.NumberFormat("en-US", { notation: "compact", maximumSignificantDigits: 3 });
const PRICE_FORMAT = new Intl.NumberFormat("en-US", { minimumFractionDigits: 2, maximumFractionDigits: 4 });
const MONEY_FORMAT = new Intl.NumberFormat("en-US", { style: "currency", currency: "USD" });
const formatNumber = (value) => (value == null ? "–" : NUMBER_FORMAT.format(value));
const formatMoney = (value) => (value == null ? "–" : MONEY_FORMAT.format(value));
const formatScore = (value) => value?.toFixed(1) ?? "–";
const formatSigned = (value, format) => (value > 0 ? "+" : "") + format(value);

function formatTime(nanoseconds, digitCount = 9) {
  const fraction = String(Math.round(nanoseconds) % 1e9).padStart(9, "0").slice(0, digitCount);
  return new Date(Math.floor(nanoseconds / 1e9) * 1e3).toISOString().slice(11, 19) + (fraction && `.${fraction}`);
}

function formatDuration(nanoseconds) {
  const units = [[1e9, "s"], [1e6, "ms"], [1e3, "µs"]];
  const [size, unit] = units.find(([size]) => Math.abs(nanoseconds) >= size) ?? [1, "ns"];
  return nanoseconds === 0 ? "0" : `${Number((nanoseconds / size).toPrecision(3))} ${unit}`;
}

// Maps the range of `values`, widened to at least minimumSpan, to pixels, and selects round ticks.
function createScale(values, minimumSpan, firstPixel, lastPixel, tickCount, steps = null) {
  const minimum = Math.min(...values);
  const span = Math.max(Math.max(...values) - minimum, minimumSpan);
  const magnitude = 10 ** Math.floor(Math.log10(span / tickCount));
  const step = (steps ?? [1, 2, 5, 10].map((factor) => factor * magnitude)).find((step) => span / step <= tickCount);
  const ticks = [];
  for (let index = Math.ceil(minimum / step); index * step <= minimum + span; index++) ticks.push(index * step || 0);
  return { ticks, toPixel: (value) => firstPixel + ((value - minimum) / span) * (lastPixel - firstPixel) };
}

const drawGridLine = (x1, y1, x2, y2) => createSvg("line", { class: "grid", x1, y1, x2, y2 });
const drawLabel = (x, y, anchor, text) => createSvg("text", { x, y, "text-anchor": anchor }, text);
const drawSplit = (x, bottom, text) =>
  createSvg("g", { class: "split" }, createSvg("line", { x1: x, x2: x, y1: 14, y2: bottom }), drawLabel(x, 10, "middle", text));

const CLOCK_STEPS_MS = [1, 2, 5, 10, 30, 60, 120, 300, 600, 1800, 3600, 7200, 14400, 86400].map((step) => step * 1e3);

// A limit further from the data than this factor would flatten the plot.
const MAX_LIMIT_TO_PEAK_RATIO = 5;
const FINAL_STEP_WIDTH = 18;

// A point has `time` in milliseconds, `value` and an optional `range`. A limit has `value` and an optional `symbol`.
// A series ends beyond the time axis at its element of finalValues, in dollars, unless that is null.
function drawStepChart(seriesList, startingValue, marker, { limits = [], finalValues = [] }) {
  const [width, height, left, right, top, bottom] = [460, 170, 44, 436, 18, 148];
  const times = seriesList.flat().map((point) => point.time);
  const values = [0, startingValue, ...finalValues.filter((value) => value != null),
    ...seriesList.flat().flatMap((point) => [point.value, ...point.range ?? []])];
  const isInRange = (limit) => limit.value <= MAX_LIMIT_TO_PEAK_RATIO * Math.max(...values.map(Math.abs));
  // The axis covers only the fills. A marker at its end stands for a time outside it.
  const markerTime = Math.min(Math.max(marker.time / 1e6, Math.min(...times)), Math.max(...times));
  const markerOffset = marker.time / 1e6 - markerTime;
  const markerLabel = Math.abs(markerOffset) < 1e3 ? marker.label : markerOffset < 0 ? `← ${marker.label}` : `${marker.label} →`;
  const x = createScale(times, 1e3, left, right, 5, CLOCK_STEPS_MS);
  const y = createScale([...values, ...limits.filter(isInRange).flatMap(({ value }) => [value, -value])], 1, bottom, top, 5);
  const drawSeries = (points, side) => {
    const steps = points.map(({ time, value }) => `H${x.toPixel(time)}V${y.toPixel(value)}`);
    const bars = points.map(({ time, range }) => (range ? `M${x.toPixel(time)} ${y.toPixel(range[0])}V${y.toPixel(range[1])}` : ""));
    const finalPixel = finalValues[side] == null ? null : y.toPixel(finalValues[side]);
    const end = finalPixel === null ? `H${right}` : `H${right}L${right + FINAL_STEP_WIDTH} ${finalPixel}`;
    return [createSvg("path", { class: `bars side-${side}`, d: bars.join("") }),
      createSvg("path", { class: `series side-${side}`, d: `M${left} ${y.toPixel(startingValue)}${steps.join("")}${end}` }),
      finalPixel !== null && createSvg("circle", { class: `total side-${side}`, cx: right + FINAL_STEP_WIDTH, cy: finalPixel, r: 4 - side },
        createSvg("title", {}, formatMoney(finalValues[side])))];
  };
  const formatLimit = ({ symbol, value }) => `${symbol ?? ""} limit ±${formatNumber(value)}`;
  const drawLimit = (limit) => createSvg("g", { class: "limit" },
    [limit.value, -limit.value].map(y.toPixel).map((pixel) => createSvg("line", { x1: left, x2: right, y1: pixel, y2: pixel })),
    drawLabel(right, y.toPixel(limit.value) - 3, "end", formatLimit(limit)));
  const distantLimit = limits.find((limit) => !isInRange(limit));
  return createSvg("svg", { viewBox: `0 0 ${width} ${height}`, role: "img" },
    y.ticks.map((tick) => [
      drawGridLine(left, y.toPixel(tick), right, y.toPixel(tick)),
      drawLabel(left - 6, y.toPixel(tick) + 4, "end", COMPACT_FORMAT.format(tick))]),
    x.ticks.map((tick) => drawLabel(x.toPixel(tick), height - 4, "middle", formatTime(tick * 1e6, 0))),
    seriesList.map(drawSeries),
    limits.filter(isInRange).map(drawLimit),
    distantLimit && drawLabel(right, bottom - 3, "end", `${formatLimit(distantLimit)} is outside the plot`),
    marker.time ? drawSplit(x.toPixel(markerTime), bottom, markerLabel) : null);
}

// One message sequence diagram per session, on a shared time axis around the split.
function drawTimelines({ sides, split_time: splitTime }, labels, markerLabel) {
  const width = Math.max(400, document.querySelector("main").clientWidth - 64);
  const [height, left, right, laneHeight] = [18 + 94 * labels.length, 112, width - 30, 52];
  // Shows the nearest messages whole. A quiet period would otherwise squeeze them into one pixel.
  const getDistance = (event) => Math.min(Math.abs(event.strategy_time - splitTime), Math.abs(event.venue_time - splitTime));
  const nearest = sides.flat().sort((first, second) => getDistance(first) - getDistance(second));
  const longestDelay = Math.max(...nearest.slice(0, 6).map((event) => Math.abs(event.strategy_time - event.venue_time)));
  const isShown = (event) => getDistance(event) <= getDistance(nearest[0]) + 3 * longestDelay;
  const offsets = nearest.filter(isShown).flatMap((event) => [event.strategy_time - splitTime, event.venue_time - splitTime]);
  const x = createScale([0, ...offsets], 1e3, left + 16, right - 16, width / 120);
  const drawMessage = (event, top) => {
    const [x1, x2] = [event.strategy_time, event.venue_time].map((time) => x.toPixel(time - splitTime));
    const destination = event.kind === "order" ? { cx: x2, cy: top + laneHeight } : { cx: x1, cy: top };
    return createSvg("g", { class: `message ${event.kind}` },
      createSvg("title", {}, event.description),
      createSvg("line", { x1, x2, y1: top, y2: top + laneHeight }),
      createSvg("circle", { ...destination, r: 2.4 }));
  };
  const drawLane = (events, side) => {
    const top = 26 + side * (laneHeight + 42);
    return createSvg("g", { class: `side-${labels.length === 1 && labels[0] === "live" ? 1 : side}` },
      createSvg("text", { class: "name", x: 0, y: top + laneHeight / 2 + 4 }, labels[side]),
      [["strategy", top], ["venue", top + laneHeight]].map(([name, y]) =>
        [drawGridLine(left, y, right, y), drawLabel(left - 8, y + 4, "end", name)]),
      events.filter(isShown).map((event) => drawMessage(event, top)));
  };
  return createSvg("svg", { viewBox: `0 0 ${width} ${height}`, role: "img" },
    x.ticks.map((tick) => drawLabel(x.toPixel(tick), height - 6, "middle", formatSigned(tick, formatDuration))),
    drawSplit(x.toPixel(0), height - 22, markerLabel),
    sides.map(drawLane));
}

// counts[i] is the number of delays below 2^i ns and not below 2^(i-1) ns.
function drawHistogram(counts, side) {
  const [width, height, left, bottom] = [460, 96, 24, 78];
  const firstIndex = counts.findIndex((count) => count > 0);
  const barWidth = (width - 2 * left) / Math.max(counts.length - firstIndex, 6);
  const labelInterval = Math.ceil(56 / barWidth);
  return createSvg("svg", { viewBox: `0 0 ${width} ${height}`, class: `side-${side}`, role: "img" },
    counts.slice(firstIndex).map((count, index) => {
      const barHeight = count && Math.max(1, (count / Math.max(...counts)) * (bottom - 4));
      const limit = formatDuration(2 ** (firstIndex + index));
      const x = left + index * barWidth;
      return [
        createSvg("rect", { x, y: bottom - barHeight, width: barWidth - 2, height: barHeight },
          createSvg("title", {}, `${formatNumber(count)} below ${limit}`)),
        index % labelInterval === 0 && drawLabel(x + barWidth, height - 4, "middle", limit)];
    }));
}
