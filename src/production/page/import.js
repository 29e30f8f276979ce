// The report of `lomond import`. A link of the form #LOGIN selects a login.

const PATHS = ["production", "sim"];
const MAX_LISTED_SYMBOL_COUNT = 20;

const countDiffering = (totals) => totals.generous_order_count + totals.strict_order_count;
const countFilled = (totals) => countDiffering(totals) + totals.equal_order_count + totals.retimed_order_count;
const formatOrderCount = (count, totals) =>
  `${formatNumber(count)} (${(100 * count / Math.max(1, countFilled(totals))).toFixed(1)}%)`;
const getFirstDifferenceTime = (login) => login.first_differences[0]?.timestamp ?? Number.MAX_VALUE;

// The columns after the first hold numbers.
function createTotalsTable(heading, entries, createName) {
  const table = createTable([heading, "Orders", "With a fill", "Too generous", "Too strict", "Production shares", "Sim shares", "Excluded"],
    entries.map((totals) => createRow([createName(totals), ...[totals.order_count, countFilled(totals), totals.generous_order_count,
      totals.strict_order_count, totals.production_shares, totals.sim_shares, totals.excluded_order_count].map(formatNumber)])));
  for (const cell of table.querySelectorAll("tr > :not(:first-child)")) cell.classList.add("number");
  return table;
}

function createTotalsSection({ totals, logins }) {
  return createSection("wide", "Orders with a fill on either path", "an order includes its replacements",
    createFigureList([
      ["Equal", formatOrderCount(totals.equal_order_count, totals)],
      ["Equal, at another time", formatOrderCount(totals.retimed_order_count, totals)],
      ["Simulator too generous", `${formatOrderCount(totals.generous_order_count, totals)}, ${formatNumber(totals.generous_shares)} shares`],
      ["Simulator too strict", `${formatOrderCount(totals.strict_order_count, totals)}, ${formatNumber(totals.strict_shares)} shares`],
      totals.excluded_order_count > 0 && ["Excluded", `${formatNumber(totals.excluded_order_count)}, ${formatNumber(totals.excluded_shares)} shares`]]),
    createTotalsTable("Login", logins, ({ name }) => createHtml("a", { href: `#${name}` }, name)));
}

function createDifferenceSection(login) {
  const describeFill = ({ quantity, price, exchange_timestamp: time, filled_shares: shares }) => [
    createHtml("div", {}, quantity ? `${formatNumber(quantity)} at ${PRICE_FORMAT.format(price)}` : "no further fill",
      shares !== (quantity ?? 0) && createHtml("small", {}, ` (${formatNumber(shares)} in all)`)), quantity > 0 && createTime(time)];
  const rows = login.first_differences.map((order, index) => createRow(
    [order.client_token, [createHtml("div", {}, order.description), createTime(order.arrival_timestamp)], ...PATHS.map((path) => describeFill(order[path])), `too ${order.result}`],
    index === 0 ? { class: "differs" } : {}));
  return createSection("wide", "First differing fills", rows.length > 0 && `${rows.length} of ${formatNumber(countDiffering(login))} orders`,
    rows.length > 0 ? createTable(["Token", "Order and arrival", ...createSideLabels(PATHS), "Simulator"], rows)
      : createHtml("p", {}, "Every compared order has the same shares and value on both paths."),
    createCommand("Export", `lomond export ${formatSession("production")} --strategy ${login.name} --stream reports --format csv`));
}

function createLoginSections(login) {
  const series = PATHS.map((_, side) => login.share_series.map((point) => ({ time: point[0], value: point[side + 1] })));
  const symbols = login.symbols.toSorted((first, second) =>
    countDiffering(second) - countDiffering(first) || second.production_shares - first.production_shares);
  return [
    createHtml("div", { class: "wide title" }, createHtml("h2", {}, login.name)),
    createDifferenceSection(login),
    createSection("", "Filled shares", createSideLabels(["production ", "sim"]), login.share_series.length > 0
      ? drawStepChart(series, 0, { time: login.first_differences[0]?.timestamp ?? 0, label: "first difference" }, {}) : "No order filled."),
    createSection("", "Session", login.protocol, createTable(null, [
      ["Connections", login.connection_count], ["Order messages", login.order_message_count], ["Reports", login.report_count],
      ["Resent order messages", login.repeated_order_message_count], ["Repeated reports", login.repeated_report_count],
      ["Order messages without an answer, omitted", login.omitted_order_message_count]].map(([name, count]) => createRow([name, formatNumber(count)])))),
    login.unmodelled.length > 0 && createSection("wide", "Not modelled", "an order with such an option is excluded from the comparison",
      createTable(["Option or message", "Count", "First"], login.unmodelled.map(({ name, count, first_timestamp: time }) =>
        createRow([name, formatNumber(count), createTime(time)])))),
    createSection("wide", "Symbols", symbols.length > MAX_LISTED_SYMBOL_COUNT && `${MAX_LISTED_SYMBOL_COUNT} of ${formatNumber(symbols.length)}, most differences first`,
      createTotalsTable("Symbol", symbols.slice(0, MAX_LISTED_SYMBOL_COUNT), ({ symbol }) => symbol)),
  ];
}

function createDelaySection(name, side) {
  const delays = run[`${name}_delay`];
  return delays.sample_count > 0 && createSection("", `Measured ${name} delay`, `${name}_delays.csv`,
    createFigureList([["Median", formatDuration(delays.p50)], ["p99", formatDuration(delays.p99)], ["Maximum", formatDuration(delays.max)],
      ["Samples", formatNumber(delays.sample_count)]]), drawHistogram(delays.histogram, side));
}

function showPage() {
  const login = run.logins.find(({ name }) => `#${name}` === location.hash)
    ?? run.logins.toSorted((first, second) => getFirstDifferenceTime(first) - getFirstDifferenceTime(second))[0];
  const tape = run.cleaned_tape;
  getElement("detail").replaceChildren();
  fillElement(getElement("detail"), {}, [createTotalsSection(run), createLoginSections(login),
    createHtml("div", { class: "wide title" }, createHtml("h2", {}, "Inputs for a spec")),
    ["order", "report"].map(createDelaySection),
    createSection("wide", "Cleaned tape", "cleaned.itch.zst", createFigureList([
      ["Desk's orders removed", formatNumber(tape.removed_order_count)], ["Trades that met them, kept", formatNumber(tape.kept_trade_count)],
      ["Trades that the desk caused, undone", formatNumber(tape.restored_trade_count)], ["Expected, but not on the tape", formatNumber(tape.missing_count)]]))]);
}

getElement("headline").textContent =
  `The simulator filled ${formatNumber(run.totals.sim_shares)} shares, and production ${formatNumber(run.totals.production_shares)}`;
fillElement(getElement("notices"), {}, run.warnings.map((warning) => createHtml("p", {}, warning)));
getElement("run-description").textContent = `${run.run.capture} · ${run.run.tape} · lomond build ${run.run.build}`;
window.onhashchange = showPage;
showPage();
