// A sweep's report: its runs by day and seed, and each strategy's failure rates and P&L.

const MAX_NOTICE_COUNT = 5;

// A JavaScript number cannot hold every seed.
const getSeedText = (entry) => entry.directory.split("seed-").at(-1);
const describeRun = (entry) => `${entry.tape}, seed ${getSeedText(entry)}`;
const createRunLink = (entry, text, fragment = "") =>
  (entry.has_report ? createHtml("a", { href: `${entry.directory}/report.html${fragment}` }, text) : text);
const formatRate = ({ run_count: count, failed_run_count: failedCount }) =>
  (count === 0 ? "–" : `${failedCount} of ${count} (${Math.round((100 * failedCount) / count)}%)`);
const createRateCell = (counts) => createHtml("td", { class: counts.failed_run_count > 0 ? "failed" : "" }, formatRate(counts));

function groupBy(entries, getKey) {
  const groups = new Map();
  for (const entry of entries) groups.get(getKey(entry))?.push(entry) ?? groups.set(getKey(entry), [entry]);
  return [...groups];
}

const createRateTable = (title, rows) => createTable([title, "Failed runs"],
  rows.map(([name, counts]) => createHtml("tr", {}, createHtml("td", {}, String(name)), createRateCell(counts))));

// Sums the strategies of the same spec entry by their point of its environment lists.
function listLatencyRates(strategy) {
  const siblings = run.strategies.filter((other) => other.base_name === strategy.base_name);
  const sumCounts = (entries, key) => entries.reduce((sum, entry) => sum + entry[key], 0);
  return groupBy(siblings, (other) => other.latency).map(([latency, entries]) =>
    [latency, { run_count: sumCounts(entries, "run_count"), failed_run_count: sumCounts(entries, "failed_run_count") }]);
}

const createBreakdown = (strategy) => createHtml("div", { class: "breakdown" },
  createRateTable("Day", strategy.tapes.map((entry) => [entry.tape, entry])),
  createRateTable("Seed", strategy.seeds.map((entry) => [entry.seed, entry])),
  strategy.latency && createRateTable(`Latency, for all of ${strategy.base_name}`, listLatencyRates(strategy)),
  strategy.failed_runs.length > 0 && createTable(["Failed run", "Reason"], strategy.failed_runs.map(({ run_index: index, reason }) =>
    createRow([createRunLink(run.runs[index], describeRun(run.runs[index]), `#${strategy.name}`), reason]))));

function drawSpread({ min, median, max }) {
  const x = createScale([min, max, 0], 0.01, 4, 176, 2);
  return createSvg("svg", { class: "spread", viewBox: "0 0 180 14", role: "img" },
    createSvg("path", { class: "grid", d: `M${x.toPixel(0)} 0V14` }),
    createSvg("line", { x1: x.toPixel(min), x2: x.toPixel(max), y1: 7, y2: 7 }), createSvg("circle", { cx: x.toPixel(median), cy: 7, r: 3.5 }));
}

function createStrategyRows(strategy, index) {
  const details = createHtml("td", { colspan: 8 });
  const button = createHtml("button", {}, strategy.name);
  const showDetails = (isShown) => {
    button.setAttribute("aria-expanded", isShown);
    details.replaceChildren(...(isShown ? [createBreakdown(strategy)] : []));
    details.parentElement.hidden = !isShown;
  };
  button.onclick = () => showDetails(details.parentElement.hidden);
  const createCell = (content) => createHtml("td", {}, content);
  const rows = [
    createHtml("tr", {}, createCell(button), createRateCell(strategy), createCell(formatNumber(strategy.incomplete_run_count)),
      ["min", "median", "max", "standard_deviation"].map((key) => createCell(formatMoney(strategy.pnl?.[key]))),
      createCell(strategy.pnl && drawSpread(strategy.pnl))),
    createHtml("tr", {}, details),
  ];
  showDetails(index === 0);
  return rows;
}

function createRunTable() {
  const days = groupBy(run.runs, (entry) => entry.tape);
  return createTable(["Day", ...days[0][1].map((entry) => `Seed ${getSeedText(entry)}`)], days.map(([tape, entries]) =>
    createHtml("tr", {}, createHtml("td", {}, tape),
      entries.map((entry) => createHtml("td", { class: entry.result, title: entry.message }, createRunLink(entry, entry.result))))));
}

function showHeader() {
  const failedCount = run.strategies.filter((strategy) => strategy.failed_run_count > 0).length;
  const incompleteCount = run.runs.filter((entry) => entry.result === "incomplete").length;
  document.title = `Sweep: ${run.result}`;
  fillElement(getElement("headline"), {}, [": ", createHtml("span", { class: `result ${run.result}` }, run.result),
    `. ${formatNumber(failedCount)} of ${formatNumber(run.strategies.length)} strategies failed in ${formatNumber(run.runs.length)} runs`,
    incompleteCount > 0 && `, of which ${formatNumber(incompleteCount)} ${incompleteCount === 1 ? "is" : "are"} incomplete`]);
  const notices = groupBy(run.runs.filter((entry) => entry.message), (entry) => entry.message).slice(0, MAX_NOTICE_COUNT);
  fillElement(getElement("notices"), {}, notices.map(([message, entries]) =>
    createHtml("p", {}, `${describeRun(entries[0])}${entries.length > 1 ? ` and ${entries.length - 1} more` : ""}: ${message}`)));
}

showHeader();
getElement("detail").append(
  createSection("wide", "Runs", "each links to its report", createRunTable()),
  createSection("wide", "Strategies", "with the P&L of live; select one for its days, seeds and latencies",
    createTable(["Strategy", "Failed runs", "Without a verdict", "Min P&L", "Median", "Max", "Standard deviation", "Spread"],
      run.strategies.map(createStrategyRows))));
