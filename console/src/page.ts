// The page, as a function of what is known.

import { cellName, urlOf } from "@tessellate/client";
import { html, nothing, svg, type TemplateResult } from "lit-html";
import type { Member } from "./directory.ts";
import type { Gateway } from "./gateway.ts";
import type { Inspection } from "./inspect.ts";
import {
  metric,
  SAMPLES_KEPT,
  type Health,
  type Node,
  type Round,
  type Sample,
  type Subnet,
} from "./subnet.ts";

const ROUNDS_SHOWN = 12;
const NO_WITNESS = "No node has answered.";

export interface Known {
  networkId: string;
  subnets: Subnet[];
  gateways: Gateway[];
  chosen: Subnet;
  cell?: { name: string; found?: Inspection | Error };
}

function count(value: number | undefined): string {
  return value === undefined ? "–" : Math.round(value).toLocaleString("en");
}

/** With nothing to compare, silence may as well be this browser's. */
export function reachesNothing({ subnets, gateways }: Known): boolean {
  return (
    subnets.every(({ nodes }) => nodes.every(({ status }) => status === null)) &&
    gateways.every(({ health }) => health === "down")
  );
}

export function page(known: Known): TemplateResult {
  const { networkId, subnets, gateways, chosen, cell } = known;
  const isCutOff = reachesNothing(known);
  const healthIn = (subnet: Subnet) => (node: Node) => (isCutOff ? "unknown" : subnet.health(node));
  return html`
    <header>
      <h1>Tessellate <span>console</span></h1>
      <small>network <code>${networkId}</code></small>
    </header>
    ${isCutOff ? html`<p class="stale" role="alert">This browser can reach nothing. Either it is offline, or the whole network is down.</p>` : nothing}
    <nav aria-label="Subnets">${subnets.map((subnet) => card(subnet, subnet === chosen, isCutOff))}</nav>
    <main>
      <div class="figures">
        ${figure(chosen, "calls", "calls a second")} ${figure(chosen, "waitMs", "ms mean wait to run")}
        ${figure(chosen, "reads", "reads a second")} ${figure(chosen, "blocks", "blocks a second")}
      </div>
      ${nodes(chosen, healthIn(chosen))} ${rounds(chosen)}
      <div class="stack">
        ${busiest(chosen)} ${streams(chosen, subnets)} ${gatewayList(gateways, isCutOff)}
      </div>
      ${members(chosen)} ${inspector(cell)}
    </main>
    <footer>
      Epochs, orders, and a cell's state and logs are verified by this browser. All else is the nodes' own
      word.
    </footer>
  `;
}

function card(subnet: Subnet, isChosen: boolean, isCutOff: boolean): TemplateResult {
  const healths = subnet.nodes.map((node) => (isCutOff ? "unknown" : subnet.health(node)));
  const serving = healths.filter((health) => health === "serving").length;
  const verdict = isCutOff ? "unknown" : subnet.progress;
  const mood = {
    unknown: "unknown",
    stalled: "down",
    finalizing: serving < healths.length ? "lagging" : "serving",
  }[verdict];
  return html`<a href="#${subnet.index}" aria-current=${isChosen ? "page" : "false"}>
    <div class="heading">
      <h2>Subnet ${subnet.index}</h2>
      <small class="health" data-health=${mood}>${verdict}</small>
    </div>
    <div class="pips">
      ${healths.map((health, i) => html`<i data-health=${health} title="node ${i}: ${health}"></i>`)}
    </div>
    <small
      >${serving} of ${healths.length} serving, ${subnet.quorum} needed · height
      ${count(subnet.height("finalized"))}</small
    >
  </a>`;
}

function figure({ samples }: Subnet, name: keyof Sample, label: string): TemplateResult {
  const values = samples.map((sample) => sample[name]);
  const top = Math.max(1, ...values.map((value) => value ?? 0));
  const bar = (value = 0, i: number) =>
    svg`<rect x=${SAMPLES_KEPT - values.length + i} y=${1 - value / top} width="0.7" height=${value / top} />`;
  return html`<section>
    <p><b>${count(values.at(-1))}</b> <small>${label}</small></p>
    <svg viewBox="0 0 ${SAMPLES_KEPT} 1" preserveAspectRatio="none" aria-hidden="true">
      ${values.map(bar)}
    </svg>
  </section>`;
}

function nodes(subnet: Subnet, health: (node: Node) => Health): TemplateResult {
  const row = (node: Node) =>
    html`<tr id="node-${node.index}">
      <th scope="row" title=${urlOf(node.member)}>${node.index}</th>
      <td class="health" data-health=${health(node)}>${health(node)}</td>
      <td>${count(node.status?.notarized)}</td>
      <td>${count(node.status?.finalized)}</td>
      <td>${count(node.status?.certificate?.header.height)}</td>
    </tr>`;
  return html`<section id="nodes">
    <h2>Nodes</h2>
    <table>
      <thead>
        <tr>
          ${["Node", "Health", "Notarized", "Finalized", "Certified"].map((name) => html`<th>${name}</th>`)}
        </tr>
      </thead>
      <tbody>
        ${subnet.nodes.map(row)}
      </tbody>
    </table>
  </section>`;
}

function members(subnet: Subnet): TemplateResult {
  const line = (node: Node) =>
    html`<li id="member-${node.index}">
      ${node.index} <bdi>${node.member.name}</bdi><br />
      <small
        >protocol ${count(metric(node, "tess_protocol_version"))} · epoch
        ${count(metric(node, "tess_epoch"))}</small
      >
    </li>`;
  return html`<section id="members">
    <div class="heading">
      <h2>Members</h2>
      <small>in epoch ${count(subnet.directory?.epoch)}</small>
    </div>
    <ol>
      ${subnet.nodes.map(line)}
    </ol>
    <p id="order">${changeUnderWay(subnet)}</p>
  </section>`;
}

function changeUnderWay(subnet: Subnet): string {
  if (!subnet.directory) return "";
  const { order, activated } = subnet.directory;
  if (activated !== undefined) return `The handover to epoch ${activated} has been activated.`;
  if (!order) return "No order is under way.";
  const newcomer = (member: Member, seat: number) =>
    subnet.holdsSeat(member, seat) ? "" : `, and gives seat ${seat} to "${member.name}"`;
  const [change, step] =
    "roster" in order
      ? [`renews the shares${order.roster.map(newcomer).join("")}`, "finish the resharing"]
      : [`moves to protocol version ${order.version}`, `stage tess-protocol-${order.version}`];
  const late = subnet
    .yetToAct(order)
    .map(({ index, member: { name } }) => (name ? `${index} ("${name}")` : index));
  const next = late.length ? `Yet to ${step}: ${late.join(", ")}` : "A governor can now activate it";
  return `Order ${order.epoch} ${change}. ${next}.`;
}

function gatewayList(gateways: Gateway[], isCutOff: boolean): TemplateResult | typeof nothing {
  const healthOf = ({ health }: Gateway) => (isCutOff ? "unknown" : health);
  const row = (gateway: Gateway, i: number) =>
    html`<tr id="gateway-${i}">
      <th scope="row">${gateway.address}</th>
      <td class="health" data-health=${healthOf(gateway)}>${healthOf(gateway)}</td>
    </tr>`;
  if (!gateways.length) return nothing;
  return html`<section id="gateways">
    <h2>Gateways</h2>
    <table>
      <tbody>
        ${gateways.map(row)}
      </tbody>
    </table>
  </section>`;
}

function rounds({ witness }: Subnet): TemplateResult {
  const all = witness?.status?.rounds ?? [];
  const row = ({ height, ranking, proposed, winner, time }: Round, i: number) => {
    const part = (maker: number, rank: number) => {
      if (maker === winner) return "won";
      if (proposed.includes(maker)) return proposed.length > 1 || winner !== null ? "rival" : "idle";
      return winner !== null && rank < ranking.indexOf(winner) ? "missed" : "idle";
    };
    const maker = (maker: number, rank: number) =>
      html`<span data-part=${part(maker, rank)} title="rank ${rank}: node ${maker}, ${part(maker, rank)}"
        >${maker}</span
      >`;
    return html`<tr>
      <th scope="row">${count(height)}</th>
      <td><div class="ranks">${ranking.map(maker)}</div></td>
      <td>${winner === null ? "now" : count(all[i - 1] && (time - all[i - 1].time) / 1000)}</td>
    </tr>`;
  };
  return html`<section id="rounds">
    <div class="heading">
      <h2>Rounds</h2>
      <small>${witness && `as node ${witness.index} saw them`}</small>
    </div>
    <table>
      <thead>
        <tr>
          <th>Height</th>
          <th>Makers, best rank first</th>
          <th>ms</th>
        </tr>
      </thead>
      <tbody>
        ${all.map(row).slice(-ROUNDS_SHOWN).reverse()}
      </tbody>
    </table>
    <p class="ranks key">
      <span data-part="won"></span>notarized <span data-part="rival"></span>rival block
      <span data-part="missed"></span>missed its turn
    </p>
  </section>`;
}

function busiest({ witness }: Subnet): TemplateResult {
  const cells = witness?.status?.busiest ?? [];
  const line = ([cell, gas]: (typeof cells)[number]) => {
    const name = cellName(cell);
    return html`<li>
      <a href="#${name}">${name}</a><i style="width: ${(100 * gas) / cells[0][1]}%"></i
      ><span>${count(gas)}</span>
    </li>`;
  };
  return html`<section id="busiest">
    <div class="heading">
      <h2>Busiest cells</h2>
      <small>gas lately</small>
    </div>
    ${
      cells.length
        ? html`<ol class="bars">
            ${cells.map(line)}
          </ol>`
        : html`<p class="hint">${witness ? "No cell has run lately." : NO_WITNESS}</p>`
    }
  </section>`;
}

function streams({ index, witness }: Subnet, subnets: Subnet[]): TemplateResult {
  const backlogs = new Map(witness?.status?.backlogs);
  const top = Math.max(16, ...backlogs.values());
  const line = ({ index: to }: Subnet) => {
    const slices = backlogs.get(to) ?? 0;
    return html`<li>
      <span>to ${to}</span><i style="width: ${(100 * slices) / top}%"></i><span>${count(slices)}</span>
    </li>`;
  };
  const others = subnets.filter((subnet) => subnet.index !== index);
  return html`<section id="streams">
    <div class="heading">
      <h2>Stream backlogs</h2>
      <small>slices unacknowledged</small>
    </div>
    ${
      others.length && witness
        ? html`<ol class="bars">
            ${others.map(line)}
          </ol>`
        : html`<p class="hint">${others.length ? NO_WITNESS : "There is no other subnet."}</p>`
    }
  </section>`;
}

function inspector(cell: Known["cell"]): TemplateResult {
  const choose = (event: SubmitEvent) => {
    event.preventDefault();
    location.hash = String(new FormData(event.target as HTMLFormElement).get("cell"));
  };
  const found = cell?.found;
  const hint =
    found instanceof Error ? found.message : cell ? "Reading…" : "Choose a busy cell, or type an address.";
  return html`<section id="cell">
    <div class="heading">
      <h2>Cell ${cell?.name}</h2>
      <form @submit=${choose}>
        <input
          name="cell"
          required
          pattern="[0-9]+[.][0-9]+[.][0-9]+"
          placeholder="0.1.1"
          aria-label="A cell's address"
        />
        <button>Read</button>
      </form>
    </div>
    ${found && !(found instanceof Error) ? contents(found) : html`<p class="hint">${hint}</p>`}
  </section>`;
}

function contents({
  stamp,
  staleFromMs,
  seq,
  module,
  entries,
  isCutShort,
  logs,
}: Inspection): TemplateResult {
  const freshness =
    performance.now() < staleFromMs
      ? html`<span class="verified">✓ verified at height ${count(stamp.height)}</span>`
      : html`<span class="stale">stale: as it was at height ${count(stamp.height)}</span>`;
  const list = (label: string, pairs: [string, string][]) => html`
    <h3>${label}</h3>
    ${
      pairs.length
        ? html`<dl tabindex="0" aria-label=${label}>
            ${pairs.map(
              ([term, text]) =>
                html`<dt>${term}</dt>
                  <dd>${text}</dd>`,
            )}
          </dl>`
        : html`<p class="hint">Empty.</p>`
    }
  `;
  return html`
    <small>${freshness} · ${count(seq)} messages run · module <code>${module.slice(0, 8)}</code></small>
    ${list(
      "State",
      entries.map(({ key, value }) => [key, value]),
    )}
    ${isCutShort ? html`<p class="hint">There is more, which <code>tess read</code> can show.</p>` : nothing}
    ${list(
      "Log",
      logs.map(({ height, text }) => [count(height), text]),
    )}
  `;
}
