import { useMemo, useState } from "preact/hooks";
import { useAddressField } from "../address";
import { request, roomURL } from "../api/request";
import type { Names, Someone, Verdict, Witness } from "../api/types";
import { useAction } from "../api/useAction";
import { useLoad } from "../api/useLoad";
import { Name } from "../parts/Name";
import { Refused } from "../parts/Refused";
import { save } from "../parts/save";
import { questionOf, type Links } from "../route";
import { count, fold, number, plain } from "../words";

import { gist } from "./gist";

const pageSize = 10;
/** A longer list waits to be asked for: a keynote's is megabytes, and most tickets are answered without it. */
const loadedUnasked = 1000;
const filters = { all: "Everyone", hit: "Hit", spared: "Not hit", others: "Other rooms" };
type Filter = keyof typeof filters;

/** The verdict's counts are of its own room, so the filters keep the other rooms apart. */
function passes({ affected, other_room }: Witness, filter: Filter): boolean {
  if (filter === "all") return true;
  if (other_room) return filter === "others";
  return filter === (affected ? "hit" : "spared");
}

interface Props {
  verdict: Verdict;
  links: Links;
  onOpen: (who: Someone) => void;
}

export function Witnesses({ verdict, links, onOpen }: Props) {
  const { room, ...question } = questionOf(verdict);
  const partial = verdict.witness_count > verdict.witnesses.length;
  const [search, setSearch] = useAddressField("witness");
  const [only, setOnly] = useAddressField("only");
  const filter = Object.hasOwn(filters, only) ? (only as Filter) : "all";
  const [wantedPage, setPage] = useState(0);
  const [touched, setTouched] = useState(search !== "" || filter !== "all");
  const wanted = touched || (verdict.witness_count > 1 && verdict.witness_count <= loadedUnasked);
  const revision = gist(verdict);
  const whole = useLoad<Verdict>(
    wanted && partial ? roomURL(room, "verdict", { ...question, witnesses: "all" }) : undefined,
    { revision },
  );
  const names = useLoad<Names>(wanted ? roomURL(room, "names") : undefined, { revision });
  const [savedDigest, setSavedDigest] = useState<string | null>(null);

  const { participant, name: ownName } = verdict.reading;
  const { witnesses } = whole.data ?? verdict;
  const listed = useMemo(
    () => witnesses.toSorted((a, b) => Number(a.other_room ?? 0) - Number(b.other_room ?? 0)),
    [witnesses],
  );
  const known = useMemo(() => {
    const byID = new Map<string, string | undefined>();
    for (const who of names.data?.people ?? []) byID.set(who.participant, who.name);
    return byID.set(participant, ownName);
  }, [names.data, participant, ownName]);
  // A keynote's takes a good part of a second to make, so it waits for a search and for the names.
  const searchable = search !== "" && !names.loading;
  const texts = useMemo(
    () =>
      searchable ? listed.map((w) => fold(`${known.get(w.participant) ?? ""} ${w.participant} ${w.session}`)) : [],
    [listed, known, searchable],
  );
  const found = useMemo(() => {
    const terms = fold(search).split(/\s+/);
    return listed.filter((w, i) => passes(w, filter) && terms.every((term) => (texts[i] ?? "").includes(term)));
  }, [listed, texts, search, filter]);

  const download = useAction(async () => {
    const response = await request(roomURL(room, "witnesses.csv", question));
    save(await response.blob(), `witnesses-${room}-${question.participant}.csv`);
    setSavedDigest(response.headers.get("Freezeframe-Digest"));
  });

  const complete = !partial || whole.data !== undefined;
  const page = Math.min(wantedPage, Math.max(0, Math.ceil(found.length / pageSize) - 1));
  const shown = found
    .slice(page * pageSize, (page + 1) * pageSize)
    .map((w) => ({ ...w, name: known.get(w.participant) }));
  const drifted = [whole.data?.digest, savedDigest].some((digest) => digest && digest !== verdict.digest);
  const spared = (who: Witness) => {
    if (verdict.start === undefined) return "No episode was judged";
    if (who.participant === verdict.picture?.sender.participant) return "Sender";
    return who.not_compared ? "Not compared" : "Not hit";
  };
  const turnTo = (to: number) => {
    setTouched(true);
    setPage(to);
  };
  const position = () => {
    if (whole.loading || names.loading) return "Loading all witnesses…";
    if (found.length === 0)
      return complete ? "No witness matches." : `No witness matches among the first ${listed.length}.`;
    const first = page * pageSize;
    return `${number(first + 1)} to ${number(first + shown.length)} of ${number(wanted ? found.length : verdict.witness_count)}`;
  };
  return (
    <section class="card witnesses" aria-label="Witnesses">
      <div class="heading">
        <div>
          <h2>{count(verdict.witness_count, "witness", "witnesses")}</h2>
          <p class="quiet">
            The sessions whose reports this verdict rests on. Open one to see it on the timeline.
            {verdict.cohort && ` The count in its sentence is over ${count(verdict.cohort.rooms, "room")}. `}
            {verdict.cohort && verdict.incident && (
              <a href={links.incident(verdict.incident)}>See who was hit in all of them</a>
            )}
          </p>
        </div>
        <div class="row">
          <input
            type="search"
            aria-label="Search the witnesses"
            placeholder="Search by name or id"
            value={search}
            onFocus={() => setTouched(true)}
            onInput={({ currentTarget: { value } }) => {
              setSearch(value);
              turnTo(0);
            }}
          />
          <select
            aria-label="Witnesses to show"
            value={filter}
            onChange={({ currentTarget: { value } }) => {
              setOnly(value === "all" ? "" : value);
              turnTo(0);
            }}
          >
            {Object.entries(filters).map(([value, label]) => (
              <option key={value} value={value}>
                {label}
              </option>
            ))}
          </select>
          <button onClick={download.run}>{download.busy ? "Downloading…" : "Download all (CSV)"}</button>
        </div>
      </div>
      <Refused {...(whole.refusal ? whole : names)} effect="The search is incomplete." />
      <Refused refusal={download.refusal} retry={download.run} effect="Nothing was downloaded." />
      {drifted && (
        <p class="notice warn">
          Reports came between the verdict above and the full list or the download, so their witnesses may differ.
        </p>
      )}
      <table>
        <thead>
          <tr>
            <th>
              Person{" "}
              {!wanted && partial && (
                <button class="link" onClick={() => setTouched(true)}>
                  (show names)
                </button>
              )}
            </th>
            <th>Participant id</th>
            <th>Session</th>
            <th>In this episode</th>
          </tr>
        </thead>
        <tbody>
          {shown.map((witness) => (
            <tr key={witness.session}>
              <td>
                {witness.other_room ? (
                  "Another room on the relay"
                ) : (
                  <button class="link" onClick={() => onOpen(witness)}>
                    <Name of={witness} />
                  </button>
                )}
              </td>
              <td>
                <bdi>{witness.other_room ? "" : plain(witness.participant)}</bdi>
              </td>
              <td>
                <bdi>{plain(witness.session).replace(/^other-room:/, "")}</bdi>
              </td>
              <td>{witness.affected ? <span class="hit">Hit</span> : spared(witness)}</td>
            </tr>
          ))}
        </tbody>
      </table>
      <div class="heading">
        <p class="quiet" role="status">
          {position()}
        </p>
        <div class="row">
          <button disabled={page === 0} onClick={() => turnTo(page - 1)}>
            Previous
          </button>
          <button disabled={(page + 1) * pageSize >= found.length} onClick={() => turnTo(page + 1)}>
            Next
          </button>
        </div>
      </div>
    </section>
  );
}
