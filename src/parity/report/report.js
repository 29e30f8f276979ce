// The list of strategies and the detail view.

const VERDICTS = ["strategy", "venue", "adapter", "incomplete", "environment", "identical"]; // Most severe first.
const REAL_VERDICTS = VERDICTS.slice(0, 3);
const COMPARISON_KEYS = ["sim_vs_live", "live_vs_replay"];

const getElement = (id) => document.getElementById(id);
const readData = (id) => JSON.parse(getElement(id).textContent);
const run = readData("run");

const getSeverestVerdict = (strategy) =>
  VERDICTS.find((verdict) => COMPARISON_KEYS.some((key) => strategy[key] === verdict));
const hasVerdict = (strategy, verdicts) => verdicts.includes(getSeverestVerdict(strategy));
const countStrategies = (verdicts) => run.strategies.filter((strategy) => hasVerdict(strategy, verdicts)).length;
const getEventTime = (event) => event.delivery_timestamp ?? event.send_timestamp;
const quoteForShell = (text) => (/^[\w./:+-]+$/.test(text) ? text : `'${text.replaceAll("'", "'\\''")}'`);

const createBadge = (verdict) => createHtml("span", { class: `badge ${verdict}` }, verdict);
const createTime = (nanoseconds) => createHtml("time", {}, formatTime(nanoseconds));
const createSideLabels = (labels) => labels.map((label, side) => createHtml("span", { class: `side-${side}` }, label));
const createRow = (cells, attributes = {}, tag = "td") =>
  createHtml("tr", attributes, cells.map((cell) => createHtml(tag, {}, cell)));
const createTable = (headings, rows, attributes = {}) =>
  createHtml("table", attributes, headings && createRow(headings, {}, "th"), rows);
const createSection = (className, title, note, ...children) =>
  createHtml("section", { class: className }, createHtml("h3", {}, title, createHtml("small", {}, note)), children);

function createExplanation(summary, comparison, labels) {
  const formatPair = (key, format) => labels.map((label) => format(summary[label][key])).join(" / ");
  const figures = [
    ["P&L difference", formatSigned(comparison.pnl_difference, formatMoney)],
    ["Position difference", `${formatSigned(comparison.position_difference, formatNumber)} ${comparison.position_symbol ?? ""}`],
    [`P&L, ${labels.join(" / ")}`, formatPair("pnl", formatMoney)],
    ["Peak position", formatPair("peak_position", formatNumber)],
    ["Peak open orders", formatPair("peak_open_orders", formatNumber)],
    ["Order messages", formatPair("order_messages", formatNumber)],
    ["Fills", formatPair("fills", formatNumber)],
    ["Events", formatPair("event_count", formatNumber)],
  ];
  if (comparison === summary.sim_vs_live) figures.splice(2, 0, ["Peak position difference", formatNumber(summary.peak_position_difference)]);
  return createHtml("section", { class: `wide explanation ${comparison.verdict}` },
    [comparison.race, ...comparison.explanation.split(/\n(.*)/s)].map((text) => text && createHtml("p", {}, text)),
    comparison.context_error && createHtml("p", {}, `Some context is missing: ${comparison.context_error}`),
    createHtml("div", { class: "figures" },
      figures.map(([name, value]) => createHtml("div", {}, createHtml("small", {}, name), createHtml("b", {}, value)))));
}

const formatReplayCommand = (name, path, eventIndex) =>
  `lomond replay ${quoteForShell(`${run.directory}:${path}`)} --strategy ${name} --until ${eventIndex}`;

function createLimitBreach(name, { key, description, path, first_event: event }) {
  return createSection("wide", "Limit exceeded", key, createHtml("p", { class: "exceeded" }, description),
    event?.event_index !== undefined && createHtml("code", {}, formatReplayCommand(name, path, event.event_index)));
}

function createPlots(series, startingPosition, splitTime) {
  const seriesList = Object.values(series);
  if (seriesList.every((samples) => samples.length === 0)) return null;
  const createLegend = (note) => [createSideLabels(Object.keys(series)).map((label) => [label, " · "]), note];
  return [
    createSection("", "Position", createLegend("net shares"), drawStepChart(seriesList, 1, startingPosition, splitTime)),
    createSection("", "P&L", createLegend("dollars, at last fill prices"), drawStepChart(seriesList, 2, 0, splitTime)),
  ];
}

function createTimelines(timelines, labels) {
  const events = timelines.sides.flatMap((sideEvents, side) => sideEvents.map((event) => ({ ...event, side })));
  if (events.length === 0) return null;
  const rows = [];
  for (const event of events.sort((first, second) => first.strategy_time - second.strategy_time)) {
    let row = rows.find((row) => row.time === event.strategy_time && !row.cells[event.side]);
    if (!row) rows.push((row = { time: event.strategy_time, cells: ["", ""] }));
    const venueOffset = formatSigned(event.venue_time - timelines.split_time, formatDuration);
    row.cells[event.side] = [event.description, createHtml("small", {}, ` at venue: ${venueOffset}`)];
  }
  const note = `around ${formatTime(timelines.split_time)}; orders go down, reports go up, fills are bold`;
  return createSection("wide", "Order timelines", note, drawTimelines(timelines, labels),
    createHtml("details", {}, createHtml("summary", {}, "Messages"),
      createTable(["Sent or delivered", ...createSideLabels(labels)],
        rows.map((row) => createRow([createTime(row.time), ...row.cells])), { class: "timeline" })));
}

function createEventPair(title, pair, labels) {
  if (!pair) return createSection("", title, "none");
  const rows = [pair.left, pair.right].map((event, side) =>
    createRow([createSideLabels(labels)[side],
      event.description ? [event.description, createHtml("br", {}), createTime(getEventTime(event))] : "none"]));
  return createSection("", title, `after ${formatNumber(pair.index)} equal`, createTable(null, rows));
}

function createDivergentEvent(divergence) {
  const events = [divergence.left, divergence.right];
  const isListed = (name) => !["description", "event_index"].includes(name) &&
    (divergence.fields.includes(name) || events.some((event) => event[name]));
  const names = new Set(events.flatMap(Object.keys).filter(isListed));
  const formatField = (name, value) => {
    if (value === undefined) return "";
    if (name.endsWith("timestamp") || name === "deadline") return formatTime(value);
    return name.endsWith("price") ? PRICE_FORMAT.format(value) : value;
  };
  const rows = [...names].map((name) => createRow([name, ...events.map((event) => formatField(name, event[name]))],
    { class: divergence.fields.includes(name) ? "differs" : "" }));
  const range = [divergence.event_index, divergence.last_event_index].filter((index) => index !== undefined);
  return createSection("wide", "First divergent event", `index ${range.map(formatNumber).join(" to ")}`,
    rows.length > 0 && createTable(["Field", ...createSideLabels(divergence.labels)], rows));
}

function createBook({ symbol, bids, asks }) {
  const formatLevel = (level) => (level ? [PRICE_FORMAT.format(level.price), formatNumber(level.quantity)] : ["", ""]);
  const rows = Array.from({ length: Math.max(bids.length, asks.length) },
    (_, index) => createRow([...formatLevel(bids[index]).reverse(), ...formatLevel(asks[index])]));
  return createSection("", `Book of ${symbol}`, rows.length > 0 ? "on the tape at that time" : "empty at that time",
    rows.length > 0 && createTable(["Shares", "Bid", "Ask", "Shares"], rows));
}

function createDivergence(name, comparison, labels) {
  const divergence = comparison.first_divergence;
  // The event index counts the inputs of `live`, unless `sim` failed to reproduce itself.
  const path = divergence.labels.includes("live") ? "live" : "sim";
  const command = formatReplayCommand(name, path, divergence.event_index);
  return [
    createEventPair("First differing order", comparison.first_differing_order, labels),
    createEventPair("First differing fill", comparison.first_differing_fill, labels),
    createDivergentEvent(divergence),
    divergence.preceding_events.length > 0 && createSection("", "Events before it", "equal in both",
      createTable(null, divergence.preceding_events.map((event) => createRow([createTime(getEventTime(event)), event.description])))),
    divergence.book && createBook(divergence.book),
    divergence.annotations.length > 0 && createSection("wide", "Physical events nearby", "they cost time and are never a cause",
      createTable(null, divergence.annotations.map(({ timestamp, text }) => createRow([createTime(timestamp), text])))),
    createSection("wide", "Stop at this event", "prefix with gdb --args to debug", createHtml("code", {}, command)),
  ];
}

function createRecordedDelays(delays, labels) {
  return [delays.left, delays.right].map((histograms, side) =>
    Object.entries(histograms ?? {}).filter(([, counts]) => counts.length > 0).map(([source, counts]) =>
      createSection("", `Recorded ${source} delay`, labels[side], drawHistogram(counts, side))));
}

function showComparison(name, key) {
  const { summary, series, timelines, starting_position: startingPosition } = readData(`strategy-${name}`);
  const comparison = summary[key];
  const labels = key.split("_vs_");
  const createTab = (tabKey) =>
    createHtml("button", { "aria-pressed": tabKey === key, onclick: () => showComparison(name, tabKey) },
      `${tabKey.replaceAll("_", " ")} `, createBadge(summary[tabKey].verdict));
  getElement("detail").replaceChildren();
  fillElement(getElement("detail"), {}, [
    createHtml("div", { class: "wide title" }, createHtml("h2", {}, name), COMPARISON_KEYS.map(createTab)),
    summary.limit_breaches.map((breach) => createLimitBreach(name, breach)),
    createExplanation(summary, comparison, labels),
    createPlots(series, startingPosition, timelines[key].split_time),
    createTimelines(timelines[key], labels),
    comparison.first_divergence && createDivergence(name, comparison, labels),
    comparison.recorded_delays && createRecordedDelays(comparison.recorded_delays, labels),
  ]);
}

const strategyRows = run.strategies.map((strategy) =>
  createHtml("a", { class: "row", href: `#${strategy.name}`, title: strategy.name },
    createHtml("span", {}, strategy.name),
    COMPARISON_KEYS.map((key) => createBadge(strategy[key])),
    createHtml("span", { class: strategy.is_limit_exceeded ? "exceeded" : "" }, formatSigned(strategy.pnl_difference, formatMoney))));

function showSelectedStrategy() {
  const index = Math.max(0, run.strategies.findIndex((strategy) => `#${strategy.name}` === location.hash));
  const strategy = run.strategies[index];
  if (!strategy) return;
  document.querySelector("[aria-current]")?.removeAttribute("aria-current");
  strategyRows[index].setAttribute("aria-current", "true");
  showComparison(strategy.name, COMPARISON_KEYS.find((key) => strategy[key] === getSeverestVerdict(strategy)));
}

function applyFilters() {
  const verdicts = [...document.querySelectorAll("#filters [aria-pressed=true]")].map((button) => button.value);
  const query = getElement("search").value.trim().toLowerCase();
  run.strategies.forEach((strategy, index) => {
    const isVerdictSelected = verdicts.length === 0 || hasVerdict(strategy, verdicts);
    strategyRows[index].hidden = !isVerdictSelected || !strategy.name.toLowerCase().includes(query);
  });
}

function createFilter(verdict) {
  const count = countStrategies([verdict]);
  const button = createHtml("button", { class: verdict, value: verdict, "aria-pressed": false },
    createHtml("b", {}, formatNumber(count)), createHtml("small", {}, verdict));
  button.disabled = count === 0;
  button.onclick = () => {
    button.setAttribute("aria-pressed", button.getAttribute("aria-pressed") !== "true");
    applyFilters();
  };
  return button;
}

function formatHeadline() {
  const [count, text] = [
    [countStrategies(REAL_VERDICTS), "Real divergence in"],
    [run.strategies.filter((strategy) => strategy.is_limit_exceeded).length, "Limit exceeded in"],
    [countStrategies(["incomplete"]), "No verdict for"],
  ].find(([count]) => count > 0) ?? [];
  const total = `${formatNumber(run.strategies.length)} ${run.strategies.length === 1 ? "strategy" : "strategies"}`;
  return count ? `${text} ${formatNumber(count)} of ${total}` : `No real divergence in ${total}`;
}

getElement("run-description").textContent = `Parity report · ${run.tape} · seed ${run.seed} · ${run.clock}`;
getElement("headline").textContent = formatHeadline();
getElement("filters").append(...VERDICTS.map(createFilter));
getElement("rows").append(...strategyRows);
getElement("counters").append(
  createTable(null, Object.entries(run.counters).map(([name, value]) => createRow([name, formatNumber(value)]))));
getElement("search").oninput = applyFilters;
window.onhashchange = showSelectedStrategy;
showSelectedStrategy();
