// The view of one strategy. The cause of a failure comes first, and timing noise last.

const VERDICTS = ["strategy", "venue", "adapter", "incomplete", "environment", "identical"]; // Most severe first.
const REAL_VERDICTS = VERDICTS.slice(0, 3);
const HALT_CAUSES = {
  strategy_failure: "The strategy failed",
  worker_failure: "The strategy's process kept ending",
  nondeterminism: "The same inputs produced other outputs after a restart",
  venue: "A report contradicts the session's orders",
  adapter: "The feed or the order connection failed",
  feed_order: "A feed event was out of order",
  misdelivery: "The inputs differ from those that the journal holds",
};
const LOMOND_DEFECT_ADVICE = "This is a defect of Lomond, not of the trading code. Do not rely on this session's fills or P&L.";
const VERDICT_ADVICE = {
  venue: LOMOND_DEFECT_ADVICE,
  adapter: LOMOND_DEFECT_ADVICE,
  environment: "The verdict environment means reproducible, not harmless: a strategy that mishandles a race gets it too.",
};
const MAX_LISTED_MEASURE_COUNT = 4;
const NONDETERMINISM_ADVICE = "Look for the system clock, unseeded random numbers, uninitialized memory, files or threads.";
const SHIFTED_CLOCK_NOTE = "A replay's system clock can be 400 days ahead, also against the times of files.";
const isNondeterministic = ({ explanation }) => explanation.includes("so the strategy is nondeterministic.");
const HALT_ADVICE = {
  nondeterminism: NONDETERMINISM_ADVICE,
  worker_failure: "The strategy's own threads or a lack of memory on the machine can cause this. See the host's file in logs/.",
  venue: LOMOND_DEFECT_ADVICE,
  adapter: "The strategy is not the cause. Run it again, with a new output directory.",
};
const TYPES_WITH_TIME_IN_FORCE = ["submit", "modify", "accepted", "replaced"];
const FIELD_WORDS = {
  time_in_force: { 0: "immediate or cancel", 99998: "day", 99999: "system hours", 0x8000004f: "on open", 0x80000043: "on close" },
  display: { Y: "displayed", A: "attributed", P: "post-only", L: "post-only, attributed" },
};

// Returns the side whose halt decided the verdict, or -1.
const findHaltedSide = ({ explanation }, labels) => labels.findIndex((label) => explanation.startsWith(`${label} halted`));

const getLeadingPair = (comparison) => comparison[`first_differing_${comparison.first_trading_difference?.kind}`];

// Returns a headline and further paragraphs. A halt's own section has its whole reason.
function formatExplanation(comparison, labels, haltSummaries) {
  const { verdict, explanation, halts } = comparison;
  const race = getLeadingPair(comparison)?.race;
  const side = halts ? findHaltedSide(comparison, labels) : -1;
  if (side < 0) return [race, explanation, isNondeterministic(comparison) ? NONDETERMINISM_ADVICE : VERDICT_ADVICE[verdict]];
  const { cause, event_index: eventIndex } = [halts.left, halts.right][side];
  const message = haltSummaries[labels[side]];
  return [`${HALT_CAUSES[cause]}, at event ${formatNumber(eventIndex)} of ${labels[side]}${cause === "strategy_failure" ? `: ${message}` : "."}`,
    VERDICT_ADVICE[verdict] ?? HALT_ADVICE[cause]];
}

function describePreviousVerdict({ verdict, previous_verdict: previousVerdict, change }) {
  if (!previousVerdict) return "The previous run has no such verdict.";
  const statement = `The previous run's verdict was ${previousVerdict}`;
  if (change === "not_triggered") return `${statement}, which did not recur. ${NOT_TRIGGERED_NOTE}`;
  return change === "new" && verdict === previousVerdict ? `${statement} too, but it did not halt in the same way or at the same event.` : `${statement}.`;
}

function createExplanation(comparison, labels, haltSummaries) {
  return createHtml("section", { class: `wide explanation ${comparison.verdict}` },
    formatExplanation(comparison, labels, haltSummaries).map((text) => text && createHtml("p", {}, text)),
    comparison.change && createHtml("p", {}, createChangeTag(comparison.change, REAL_VERDICTS.includes(comparison.verdict)),
      describePreviousVerdict(comparison)),
    comparison.warnings?.map((text) => createHtml("p", {}, `Warning: ${text}`)),
    comparison.context_error && createHtml("p", {}, `Some context is missing: ${comparison.context_error}`));
}

function createFigures(summary, comparison, labels) {
  const paths = labels.filter((label) => summary[label]);
  const formatPair = (key, format) => paths.map((path) => format(summary[path][key])).join(" / ");
  const subtraction = `${labels[1]} − ${labels[0]}`;
  const figures = [
    ["Peak position", formatPair("peak_position", formatNumber)],
    ["Peak open orders", formatPair("peak_open_orders", formatNumber)],
    comparison === summary.sim_vs_live && ["Peak position difference", formatNumber(summary.peak_position_difference)],
    ...(paths.length < 2 ? [] : [
      [`Final position, ${subtraction}`, `${formatSigned(comparison.position_difference, formatNumber)} ${comparison.position_symbol ?? ""}`],
      [`P&L, ${subtraction}`, formatSigned(comparison.pnl_difference, formatMoney)],
      ["P&L", formatPair("pnl", formatMoney)],
      ["Fees", formatPair("fees", formatMoney)],
      ["Fills after a cancel was sent", formatPair("cancel_fill_races", formatNumber)],
    ]),
    ["Order messages", formatPair("order_messages", formatNumber)],
    ["Fills", formatPair("fills", formatNumber)],
    ["Rejects", formatPair("rejects", formatNumber)],
    ["Events", formatPair("event_count", formatNumber)],
  ];
  return createSection("wide", "Totals", paths.join(" / "), createFigureList(figures),
    isServed && [["Orders, with their tokens", "outputs"], ["Reports", "reports"]].map(([purpose, stream]) =>
      createCommand(purpose, `lomond export ${formatSession("live")} --strategy ${summary.name} --stream ${stream} --format csv`)),
    summary.live.cancel_fill_races > 0 && listRealDivergences(summary).length === 0 &&
      createDebugCommand(summary, "live", { sequence: "fill-after-cancel" }, "Debug a fill after a cancel"));
}

// A replay gets the reports of live's orders, which contradict its own once its outputs differ. It also ends where a
// restarted live session halted, without having restarted itself.
function isOwnHalt(summary, path) {
  const halt = summary[path]?.halt;
  if (!halt || path !== "replay") return Boolean(halt);
  if (halt.reason === summary.live.halt?.reason) return halt.cause === "strategy_failure" && halt.event_index === summary.live.halt.event_index;
  return summary.live_vs_replay.verdict !== "strategy" || halt.event_index <= summary.live_vs_replay.first_divergence.event_index ||
    "failed_side" in summary.live_vs_replay.first_divergence;
}

function createHaltCommand(summary, path, halt) {
  if (halt.cause === "strategy_failure" && halt.event_index === 0 && !halt.input && !/ in on_st(art|op)\b/.test(halt.reason)) {
    return createCommand("Reproduce", formatReplayCommand(summary, path)); // The constructor precedes every event.
  }
  return ["strategy_failure", "nondeterminism"].includes(halt.cause) && createLaterDebugCommand(summary, path, halt);
}

function createHalts({ summary, has_spec_error: hasSpecError }) {
  const pathsByHalt = new Map();
  for (const path of ["sim", "live", "replay"].filter((path) => isOwnHalt(summary, path))) {
    const key = JSON.stringify(summary[path].halt);
    pathsByHalt.set(key, [...(pathsByHalt.get(key) ?? []), path]);
  }
  return [...pathsByHalt.values()].map((paths) => {
    const halt = summary[paths[0]].halt;
    return createSection(`wide problem halt ${listRealDivergences(summary).length > 0 ? "" : "incomplete"}`,
      `Halted in ${paths.join(", ")}: ${HALT_CAUSES[halt.cause]}`, `at event ${formatNumber(halt.event_index)}`,
      createHtml("pre", {}, halt.reason),
      halt.input && createInputLine(halt.input),
      halt.context_error && createHtml("p", {}, `Some context is missing: ${halt.context_error}`),
      !hasSpecError && createHaltCommand(summary, paths[0], halt),
      createHtml("div", { class: "context" }, createContext(halt, "")));
  });
}

function createDeviation({ score, measures }) {
  const isUnusual = score >= run.unusual_deviation;
  const rows = measures.slice(0, MAX_LISTED_MEASURE_COUNT).filter((measure) => measure.score >= Math.max(0.05, score / 4)).map((measure) =>
    createRow([formatScore(measure.score), [measure.description, measure.score < measure.raw_score / 2 && createHtml("small", {}, " as in the previous run")]]));
  return createSection(`wide deviation ${isUnusual ? "problem incomplete" : ""}`,
    `Deviation ${formatScore(score)}: ${isUnusual ? "unusual" : "small"} for this strategy`,
    `about the doublings from its own sim to live${run.previous ? ", less most of the previous run's" : ""}`, createTable(null, rows));
}

function createPlots({ summary, series, starting_position: startingPosition, position_limits: limits }, marker) {
  const seriesList = Object.values(series);
  if (seriesList.every((samples) => samples.length === 0)) return null;
  const createLegend = (note) => [createSideLabels(Object.keys(series)).map((label) => [label, " · "]), note];
  const selectPoints = (select) => seriesList.map((samples) => samples.map(select));
  const positions = selectPoints(([time, value, , lowest, highest]) => ({ time, value, range: [lowest, highest] }));
  return [
    createSection("", "Position", createLegend("net shares; bars show single instruments"), drawStepChart(positions, startingPosition, marker, { limits })),
    createSection("", "P&L", createLegend("dollars, at last fill prices; a dot is the total at the close"),
      drawStepChart(selectPoints(([time, , value]) => ({ time, value })), 0, marker, { finalValues: Object.keys(series).map((path) => summary[path].pnl) })),
  ];
}

function createTimelines(timelines, labels, markerLabel = "split") {
  const events = timelines.sides.flatMap((sideEvents, side) => sideEvents.map((event) => ({ ...event, side })));
  if (events.length === 0) return null;
  const rows = [];
  for (const event of events.sort((first, second) => first.strategy_time - second.strategy_time)) {
    let row = rows.find((row) => row.time === event.strategy_time && !row.cells[event.side]);
    if (!row) rows.push((row = { time: event.strategy_time, cells: labels.map(() => "") }));
    const venueOffset = formatSigned(event.venue_time - timelines.split_time, formatDuration);
    row.cells[event.side] = [event.description, createHtml("small", {}, ` at venue: ${venueOffset}`)];
  }
  const note = `around ${formatTime(timelines.split_time)}; orders go down, reports go up, fills are bold`;
  return createSection("wide", "Order timelines", note, drawTimelines(timelines, labels, markerLabel),
    createHtml("details", {}, createHtml("summary", {}, "Messages"),
      createTable([isServed ? "At the venue" : "Sent or delivered", ...createSideLabels(labels)],
        rows.map((row) => createRow([createTime(row.time), ...row.cells])), { class: "timeline" })));
}

function createEventPair(title, note, pair, labels, ...children) {
  if (!pair) return null;
  const rows = [pair.left, pair.right].map((event, side) =>
    createRow([createSideLabels(labels)[side],
      event.description ? [event.description, createHtml("br", {}), createTime(getEventTime(event))] : "nothing at that point"]));
  return createSection("", title, `after ${formatNumber(pair.index)} equal${note}`, createTable(null, rows), children);
}

function createDivergentEvent(className, title, divergence, ...children) {
  const events = [divergence.left, divergence.right];
  const isListed = (name) => !["description", "event_index", "code_meaning", "source"].includes(name) &&
    (divergence.fields.includes(name) || events.some((event) => event[name]));
  const names = [...new Set(events.flatMap(Object.keys).filter(isListed))];
  const formatField = (name, event) => {
    const value = event[name];
    if (value === undefined || (name === "time_in_force" && !TYPES_WITH_TIME_IN_FORCE.includes(event.type))) return "";
    if (name.endsWith("timestamp") || name === "deadline") return formatTime(value);
    if (name === "code") return event.code_meaning ?? value;
    return name.endsWith("price") ? PRICE_FORMAT.format(value) : FIELD_WORDS[name]?.[value] ?? value;
  };
  // Events of different types differ in nearly every field.
  const highlightedNames = divergence.fields.includes("type") ? ["type"] : divergence.fields;
  const createFieldRows = (isDiffering) => names.filter((name) => highlightedNames.includes(name) === isDiffering)
    .map((name) => createRow([name, ...events.map((event) => formatField(name, event))], { class: isDiffering ? "differs" : "" }));
  const range = [...new Set([divergence.event_index, divergence.last_event_index ?? divergence.event_index])];
  return createSection(`wide ${className}`, title, `index ${range.map(formatNumber).join(" to ")}, at ${formatTime(divergence.timestamp)}`,
    names.length > 0 && [
      createTable(["", ...createSideLabels(divergence.labels)],
        [createRow(["event", ...events.map((event) => event.description ?? "nothing")]), createFieldRows(true)], { class: "timeline" }),
      createHtml("details", {}, createHtml("summary", {}, "Other fields"), createTable(null, createFieldRows(false), { class: "timeline" })),
    ], children);
}

function createBook({ symbol, bids, asks }) {
  const formatLevel = (level) => (level ? [PRICE_FORMAT.format(level.price), formatNumber(level.quantity)] : ["", ""]);
  const rows = Array.from({ length: Math.max(bids.length, asks.length) },
    (_, index) => createRow([...formatLevel(bids[index]).reverse(), ...formatLevel(asks[index])]));
  return createSection("", `Book of ${symbol}`, rows.length > 0 ? "on the tape at that time" : "empty at that time",
    rows.length > 0 && createTable(["Shares", "Bid", "Ask", "Shares"], rows));
}

function createContext({ preceding_events: events, book, annotations }, note) {
  return [
    events?.length > 0 && createSection("", "Events before it", note,
      createTable(null, events.map((event) => createRow([createEventTime(event), event.description])))),
    book && createBook(book),
    annotations?.length > 0 && createSection("wide", "Physical events nearby", run.run.clock === "wall" ? "on the wall clock, they can delay live" : "they cost time and are never a cause",
      createTable(null, annotations.map(({ timestamp, text }) => createRow([createTime(timestamp), text])))),
  ];
}

function createRealDivergence(summary, comparison, labels) {
  // A halt has no pair of differing events, and its own section has the context.
  const haltOverrides = findHaltedSide(comparison, labels) >= 0 && { left: {}, right: {}, preceding_events: [], book: null };
  const divergence = { ...comparison.first_divergence, ...haltOverrides };
  const verdict = comparison.verdict;
  const { path, as: processPath } = divergence.reproduction ?? {};
  const debuggedPath = divergence.failed_side ? processPath : path;
  const section = createDivergentEvent("problem divergence", "First divergent event", divergence,
    path && createCommand("Reproduce", `${formatReplayCommand(summary, path)} --as ${processPath}`),
    !isServed && createCommand("Compare", `lomond diff ${labels.map(formatSession).join(" ")} --strategy ${summary.name}`),
    verdict === "strategy" ? path && createDebugCommand(summary, path, divergence, `Debug ${debuggedPath}`, debuggedPath)
      : createCommand("For a bug report", `lomond bundle ${quoteForShell(locateRun())} --strategy ${summary.name} --output ${summary.name}.bundle`));
  return [section, isNondeterministic(comparison) && createHtml("section", {}, SHIFTED_CLOCK_NOTE), createContext(divergence, "equal in both")];
}

function createTradingLead(summary, comparison, labels) {
  const { kind, book, side } = comparison.first_trading_difference;
  const pair = getLeadingPair(comparison);
  return [
    createEventPair(`First differing ${kind}`, "", pair, labels, createDebugCommand(summary, labels[side === "left" ? 0 : 1], pair[side])),
    book && createBook(book),
  ];
}

// The paths have different delays, so one path's event can be earlier than the divergence and still be its counterpart.
function precedesDivergence(pair, divergence, labels) {
  return [pair.left, pair.right].every((event, side) => (event.description
    ? getEventTime(event) < divergence.timestamp && !(event.event_index >= divergence.event_index)
    : !divergence.labels.includes(labels[side])));
}

// The first differing order and fill, except the one that leads the view.
function createLaterPairs(comparison, labels) {
  return ["order", "fill"].filter((kind) => kind !== comparison.first_trading_difference?.kind).map((kind) => {
    const pair = comparison[`first_differing_${kind}`];
    const isNoise = pair && REAL_VERDICTS.includes(comparison.verdict) && precedesDivergence(pair, comparison.first_divergence, labels);
    return createEventPair(isNoise ? `Timing noise: first differing ${kind}` : `First differing ${kind}`,
      isNoise ? "; it precedes the divergence and is not its cause" : "", pair, labels, pair?.race && createHtml("p", {}, pair.race));
  });
}

function createRecordedDelays(delays, labels) {
  return [delays.left, delays.right].map((histograms, side) =>
    Object.entries(histograms ?? {}).filter(([, counts]) => counts.length > 0).map(([source, counts]) =>
      createSection("", `Recorded ${source} delay`, labels[side], drawHistogram(counts, side))));
}

function createDetail(name, key, comparisonKeys) {
  const data = readData(`strategy-${name}`);
  const { summary, timelines } = data;
  const comparison = summary[key];
  const labels = key.split("_vs_");
  const divergence = comparison.first_divergence;
  const isReal = REAL_VERDICTS.includes(comparison.verdict);
  const breachEvent = !isReal && summary.limit_breaches[0]?.first_event;
  const marker = breachEvent ? { time: getEventTime(breachEvent), label: "failure" } : { time: timelines[key].split_time, label: "split" };
  const deviation = comparison.verdict === "environment" && summary.deviation;
  const isUnusual = deviation?.score >= run.unusual_deviation;
  const leadsWithPlots = breachEvent || isUnusual;
  const createTab = (tabKey) =>
    createHtml("button", { "aria-pressed": tabKey === key, onclick: () => selectTab(name, tabKey) },
      `${formatComparisonKey(tabKey)} `, createBadge(summary[tabKey].verdict));
  return [
    createHtml("div", { class: "wide title" }, createHtml("h2", {}, name, " ", createHtml("small", {}, summary.build)),
      createHtml("div", { class: "title" }, comparisonKeys.map(createTab))),
    isReal && [createExplanation(comparison, labels, data.halt_summaries), createRealDivergence(summary, comparison, labels)],
    createBreaches(summary, data.breach_contexts),
    isUnusual && createDeviation(deviation),
    leadsWithPlots && createPlots(data, marker),
    !isReal && createExplanation(comparison, labels, data.halt_summaries),
    createHalts(data),
    comparison.first_trading_difference && createTradingLead(summary, comparison, labels),
    createFigures(summary, comparison, labels),
    !leadsWithPlots && createPlots(data, marker),
    deviation && !isUnusual && createDeviation(deviation),
    (isReal || comparison.first_trading_difference) && createTimelines(timelines[key], labels),
    createLaterPairs(comparison, labels),
    comparison.verdict === "environment" && createDivergentEvent("noise", "Timing noise: first divergent event", divergence),
    comparison.verdict === "incomplete" && divergence &&
      [createDivergentEvent("noise", "First difference, of unproven cause", divergence), createContext(divergence, "equal in both")],
    comparison.recorded_delays && createRecordedDelays(comparison.recorded_delays, labels),
  ];
}
