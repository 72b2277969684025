// Signs in, and then draws the dashboard's view once a second.

import { AuditLog } from "./audit.js";
import { byId, fill, html } from "./dom.js";
import { drawRound, drawSites } from "./round.js";
import { drawCredentials, drawInquests, drawNodes, drawReasons } from "./standing.js";
import { drawCurves, drawEncoding, drawFigures, drawMetrics, drawStudies, drawTeams, drawTimes, drawParticipation } from "./study.js";

const INTERVAL_MS = 1000;
const TIMEOUT_MS = 30_000;
const PANELS = [drawFigures, drawRound, drawSites, drawCurves, drawMetrics, drawTimes, drawEncoding, drawParticipation, drawTeams, drawNodes, drawCredentials, drawInquests, drawReasons];
const SIGN_IN = { level: "neutral", title: "Sign in", doing: "Open the newest link that `wardround dashboard` printed. Each works once." };
const STOPPED = { level: "critical", title: "Not connected", doing: "`wardround dashboard` does not answer, so what follows is old." };

class SignedOut extends Error {}

const main = document.querySelector("main");
const auditLog = new AuditLog(async (path) => (await call(path)).json());

async function call(path, method = "GET") {
  const headers = { Authorization: `Bearer ${localStorage.session}` };
  const response = await fetch(path, { method, headers, signal: AbortSignal.timeout(TIMEOUT_MS) });
  if (response.status === 401) throw new SignedOut();
  if (!response.ok) throw new Error(await response.text());
  return response;
}

/** The token comes after `#`, which no browser sends, so a link preview cannot use it up. */
async function signIn() {
  const token = location.hash.slice(1);
  if (!token) return;
  history.replaceState(null, "", location.pathname + location.search);
  const response = await fetch("api/sign-in", { method: "POST", body: token });
  if (response.ok) localStorage.session = await response.text();
}

async function refresh() {
  const view = await call(`api/view${location.search}`).then((response) => response.json()).catch((error) => error);
  if (view instanceof SignedOut) {
    // Starting afresh leaves nothing of the study in the page.
    if (!main.hidden) location.reload();
    drawVerdict(SIGN_IN);
  } else if (view instanceof Error) {
    drawVerdict(STOPPED);
    fill("studies");
  } else {
    draw(view);
  }
}

function draw({ member, verdict, studies, cluster }) {
  const shown = cluster?.status.study;
  // Without a name in its address, the page would move on to each new study by itself.
  if (shown && !new URLSearchParams(location.search).get("study")) history.replaceState(null, "", `?study=${shown}${location.hash}`);
  drawVerdict(verdict);
  drawStudies(studies, shown);
  fill("study", shown ?? "");
  fill("member", `Signed in as ${member.name}`);
  byId("sign-out").hidden = false;
  main.hidden = !cluster;
  if (!cluster) return;
  for (const panel of PANELS) panel(cluster, member);
  auditLog.draw(cluster, studies);
}

function drawVerdict({ level, title, doing, concerns = [] }) {
  document.title = `${title} · wardround`;
  byId("verdict").className = level;
  main.classList.toggle("stale", level === "critical" && !concerns.length);
  fill("title", title);
  fill("doing", ...doing.split("`").map((part, index) => (index % 2 ? html("code", {}, part) : part)));
  const link = (section) => html("a", { href: `runbook#${section.toLowerCase().replaceAll(" ", "-")}`, target: "_blank" }, `Runbook: ${section}`);
  const item = ({ level, text, runbook }) => html("li", { className: `dot ${level}` }, text, html("small", {}, link(runbook)));
  fill("concerns", ...concerns.map(item));
}

byId("sign-out").onclick = () => call("api/sign-out", "POST").then(refresh);
byId("site-filter").oninput = refresh;
byId("metric").onchange = refresh;
byId("by-version").ontoggle = refresh;
window.onhashchange = signIn;
await signIn();
for (;;) {
  await refresh().catch(reportError);
  await new Promise((resolve) => setTimeout(resolve, INTERVAL_MS));
}
