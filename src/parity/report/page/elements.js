// The run's data, and the elements and commands that all parts of the page use.

const getElement = (id) => document.getElementById(id);
const readData = (id) => JSON.parse(getElement(id).textContent);
const run = readData("run");

// A run of `lomond serve` has outside clients, with no code to debug and no measured send times.
const isServed = "live_vs_audit" in (run.strategies[0] ?? {});

const getEventTime = (event) => event.delivery_timestamp ?? event.send_timestamp;
const quoteForShell = (text) => (/^[\w./:+-]+$/.test(text) ? text : `'${text.replaceAll("'", "'\\''")}'`);

// An audit that passes says nothing about the client, so "identical" would mislead.
const formatVerdict = (verdict) => (isServed && verdict === "identical" ? "passed" : verdict);
const formatComparisonKey = (key) => (isServed ? "venue audit" : key.replaceAll("_", " "));
const createBadge = (verdict) => createHtml("span", { class: `badge ${verdict}` }, formatVerdict(verdict));
const createTime = (nanoseconds) => createHtml("time", {}, formatTime(nanoseconds));
const createEventTime = (event) => !(isServed && (event.source === "output" || event.event_index === 0)) && createTime(getEventTime(event));
const createSideLabels = (labels) => labels.map((label, side) => createHtml("span", { class: `side-${side}` }, label));
const createRow = (cells, attributes = {}, tag = "td") =>
  createHtml("tr", attributes, cells.map((cell) => createHtml(tag, {}, cell)));
const createTable = (headings, rows, attributes = {}) =>
  createHtml("table", attributes, headings && createRow(headings, {}, "th"), rows);
const createSection = (className, title, note, ...children) =>
  createHtml("section", { class: className }, createHtml("h3", {}, title, createHtml("small", {}, note)), children);

const createFigureList = (figures) => createHtml("div", { class: "figures" },
  figures.map((figure) => figure && createHtml("div", {}, createHtml("small", {}, figure[0]), createHtml("b", {}, figure[1]))));
const createInputLine = (input) => createHtml("p", {}, `Input ${formatNumber(input.event_index)}: `, createTime(getEventTime(input)), ` ${input.description}`);

// Only a failure is red.
const createChangeTag = (change, isFailure) =>
  change && createHtml("span", { class: `tag ${change} ${isFailure && change === "new" ? "failed" : ""}` }, change.replace("_", " "));

// A page cannot tell whether it was moved with its run or copied alone. lomond can, if the command names the page.
function locateRun() {
  if (location.protocol !== "file:") return run.directory;
  const pagePath = decodeURIComponent(location.pathname.replace(/%(?![\da-f]{2})/gi, "%25"));
  return pagePath === `${run.directory.replace(/\/$/, "")}/report.html` ? run.directory : pagePath;
}

// A line must not break inside an option.
const createCommand = (purpose, command) =>
  createHtml("p", { class: "command" }, createHtml("small", {}, purpose),
    createHtml("code", { tabindex: 0, onfocus: ({ target }) => getSelection().selectAllChildren(target) },
      command.split(/(?<= )(-\S+)/).map((part, index) => (index % 2 ? createHtml("span", {}, part) : part))));
const formatSession = (path) => quoteForShell(`${locateRun()}:${path}`);
const formatReplayCommand = (summary, path) => `lomond replay ${formatSession(path)} --strategy ${summary.name}`;

function createDebugCommand(summary, path, { event_index: eventIndex, sequence }, purpose = `Debug ${path}`, processPath = path) {
  if (isServed) return null;
  const stop = eventIndex === undefined ? `--until-report ${sequence}` : `--until ${eventIndex}`;
  const command = `${formatReplayCommand(summary, path)}${processPath === path ? "" : ` --as ${processPath}`} ${stop}`;
  return createCommand(purpose, /\.py(build)?$/.test(summary.build) ? `${command} --pdb` : `gdb -ex run --args ${command}`);
}

const listRealDivergences = (summary) =>
  Object.values(summary).filter((member) => REAL_VERDICTS.includes(member?.verdict)).map((comparison) => comparison.first_divergence);

// An event index of `sim` is one of `live` only while the two agree.
function followsDivergence(summary, path, event, divergence) {
  const hasSameIndices = divergence.labels.includes(path) || divergence.event_index < summary.sim_vs_live?.agreed_event_count;
  return hasSameIndices ? event.event_index > divergence.event_index : getEventTime(event.input ?? event) > divergence.timestamp;
}

// A replay stops at a real divergence, so it cannot reach a later event.
function createLaterDebugCommand(summary, path, event, purpose) {
  if (event.event_index === undefined) return null;
  const isReachable = listRealDivergences(summary).every((divergence) => !followsDivergence(summary, path, event, divergence));
  return isReachable ? createDebugCommand(summary, path, event, purpose)
    : createHtml("p", {}, createHtml("small", {}, "This follows the first divergent event, so a replay may not reach it. Fix that first."));
}
