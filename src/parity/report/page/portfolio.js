// The view of all strategies together, with the figures of `lomond portfolio`.

const MAX_PORTFOLIO_ROW_COUNT = 20;

const formatOverallocation = ({ filled_shares: filled, overallocated_shares: excess }) =>
  `${formatNumber(excess)}${excess > 0 ? ` (${(100 * excess / filled).toFixed(1)}%)` : ""}`;
const createStrategyLink = (name) => createHtml("a", { href: `#${name}` }, name);

function createPortfolioTable(title, note, totalCount, headings, entries, createCells) {
  const rows = entries.slice(0, MAX_PORTFOLIO_ROW_COUNT).map((entry) => createRow(createCells(entry)));
  return rows.length > 0 && createSection("wide", title,
    totalCount > rows.length ? `${rows.length} of ${formatNumber(totalCount)}, ${note}` : note, createTable(headings, rows));
}

function createPortfolioCharts({ series, limits, limit_breaches: breaches }) {
  const createChart = (title, fields, key, note) => {
    const lines = Object.values(fields).map((field) => series.map((sample) => ({ time: sample.timestamp / 1e6, value: sample[field] })));
    const marker = { time: breaches.find((breach) => breach.key === key)?.event?.exchange_timestamp ?? 0, label: "limit exceeded" };
    return createSection("", title, [createSideLabels(Object.keys(fields).map((name) => `${name} `)), note],
      drawStepChart(lines, 0, marker, { limits: limits[key] == null ? [] : [{ value: limits[key] }] }));
  };
  return series.length > 0 && [
    createChart("Exposure, $", { gross: "max_notional", net: "net_notional" }, "max_peak_notional"),
    createChart("Position", { longest: "highest_position", shortest: "lowest_position" }, "max_peak_position", "of the symbols traded then"),
    createChart("Shares", { filled: "filled_shares", "beyond the tape": "overallocated_shares" })];
}

function createPortfolioView() {
  const portfolio = readData("portfolio");
  const strategies = portfolio.strategies.toSorted((first, second) =>
    second.overallocated_shares - first.overallocated_shares || second.self_cross_count - first.self_cross_count);
  const haltedCount = isServed ? 0 : strategies.filter(({ pnl }) => pnl === null).length;
  const describeOrder = ({ strategy, description }) => [createStrategyLink(strategy), description.slice(strategy.length)];
  return [
    createHtml("div", { class: "wide title" }, createHtml("h2", {}, "All strategies together")),
    portfolio.limit_breaches.map(({ key, description, event }) => createSection("wide problem", `Firm limit ${key}`, null,
      createHtml("p", {}, description),
      event && !isServed && createCommand("Replay", `lomond replay ${formatSession(portfolio.path)} --strategy ${event.strategy} --until-report ${event.sequence}`))),
    createSection("wide", "Totals", `of ${portfolio.path}, where each strategy trades alone against the tape`,
      createFigureList([["Filled shares", formatNumber(portfolio.filled_shares)], ["Beyond what the tape offered", formatOverallocation(portfolio)],
        ["Self-crosses", formatNumber(portfolio.self_cross_count)],
        ["Peak position", `${formatNumber(portfolio.peak_position)} ${portfolio.peak_position_symbol}`],
        ["Peak gross exposure", formatMoney(portfolio.peak_notional)], ["P&L", formatMoney(portfolio.pnl)],
        ["P&L with shared liquidity", formatMoney(portfolio.estimated_shared_pnl)]]),
      createHtml("p", {}, createHtml("small", {}, "The P&L with shared liquidity is an estimate in which no strategy reacts to the shares that it loses.",
        haltedCount > 0 && ` Both sums omit the halted strategies: ${formatNumber(haltedCount)}.`)),
      createCommand("All rows", `lomond portfolio ${formatSession(portfolio.path)} --json`)),
    createPortfolioCharts(portfolio),
    createPortfolioTable("Self-crosses", "by pair of strategies", portfolio.self_cross_pair_count, ["Count", "First", "Incoming", "Resting"],
      portfolio.self_crosses, ({ count, incoming, resting }) =>
        [formatNumber(count), createTime(incoming.exchange_timestamp), describeOrder(incoming), describeOrder(resting)]),
    createPortfolioTable("Strategies", "by shares beyond the tape", strategies.length,
      ["Strategy", "Filled", "Beyond the tape", "Self-crosses", "P&L", "Shared P&L"], strategies, (strategy) =>
        [createStrategyLink(strategy.name), formatNumber(strategy.filled_shares), formatOverallocation(strategy),
          formatNumber(strategy.self_cross_count), formatMoney(strategy.pnl), formatMoney(strategy.estimated_shared_pnl)]),
    createPortfolioTable("Symbols", "by peak position", portfolio.symbols.length,
      ["Symbol", "Peak position", "At", "Final position", "Filled", "Beyond the tape", "Self-crosses"], portfolio.symbols, (symbol) =>
        [symbol.symbol, formatNumber(symbol.peak_position), createHtml("time", {}, formatTime(symbol.peak_position_timestamp, 0)),
          formatNumber(symbol.final_position), formatNumber(symbol.filled_shares), formatOverallocation(symbol), formatNumber(symbol.self_cross_count)]),
  ];
}
