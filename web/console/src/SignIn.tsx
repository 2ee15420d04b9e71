import { useEffect, useState } from "preact/hooks";
import { query, requestJSON } from "./api/request";
import type { SignInState } from "./api/types";
import { useAction } from "./api/useAction";
import { sentence } from "./words";

export const sessionURL = "auth/session";

// Only a code comes back from the provider's round trip, so that no link can put its own words on this page.
const providerRefusals = new Map([
  ["forbidden", "Your account is not on the list of support agents. Ask your administrator to add it."],
  ["unavailable", "The sign-in provider cannot be reached. Try again in a moment."],
]);

/** takeFromURL removes a parameter from the address, where it would stay in the history. */
function takeFromURL(name: string): string | undefined {
  const value = new URLSearchParams(location.hash.slice(1)).get(name) ?? undefined;
  if (value !== undefined) history.replaceState(null, "", location.pathname);
  return value;
}

// These are taken before the first render, as a link may also be opened by someone who is signed in.
const arrival = { code: takeFromURL("code"), refused: takeFromURL("refused") };

// The agent's place may hold a whole mail. So it waits in the tab while they are at the provider, and reaches no proxy's log.
const placeKey = `freezeframe place ${location.pathname}`;
function takePlace(): string | null {
  try {
    const kept = sessionStorage.getItem(placeKey);
    sessionStorage.removeItem(placeKey);
    return kept;
  } catch {
    return null; // A customer's browser may forbid storage, and needs none.
  }
}
/** Whether this page is the way back from the provider. */
export const fromProvider = takeFromURL("back") !== undefined;
const place = fromProvider || arrival.refused ? takePlace() : null;
if (place) history.replaceState(null, "", location.pathname + place);

function toProvider() {
  sessionStorage.setItem(placeKey, location.hash);
  location.assign(`auth/login?${query({ next: `${location.pathname}#back` })}`);
}

/** forgetLink drops a code that was not needed, as the agent was signed in already. It would undo a sign-out. */
export function forgetLink() {
  arrival.code = arrival.refused = undefined;
  takePlace();
}

// Pasting a sign-in link into an open tab only changes the fragment.
addEventListener("hashchange", () => {
  if (location.hash.startsWith("#code=")) location.reload();
});

interface Props {
  oidc: boolean;
  expired: boolean;
  onChange: (state: SignInState) => void;
}

export function SignIn({ oidc, expired, onChange }: Props) {
  const [key, setKey] = useState("");
  const [refused] = useState(arrival.refused);
  const submit = useAction(async () => {
    const body = JSON.stringify(arrival.code ? { code: arrival.code } : { key: key.trim() });
    forgetLink();
    onChange(await requestJSON(sessionURL, { method: "POST", headers: { "Content-Type": "application/json" }, body }));
  });
  useEffect(() => {
    if (expired) arrival.code = undefined;
    if (arrival.code) submit.run();
  });

  const problem =
    submit.refusal?.message ??
    (refused && (providerRefusals.get(refused) ?? "The sign-in did not go through. Try again.")) ??
    (expired && "Your sign-in has ended. Sign in again to carry on where you were.");
  return (
    <section class="card sign-in">
      <h1>Sign in</h1>
      <p class="quiet">Find out whose side a freeze was on. Each look-up is recorded under your name.</p>
      {problem && (
        <p class="notice warn" role="alert">
          {sentence(problem)}
        </p>
      )}
      {oidc && (
        <button class="primary" onClick={toProvider}>
          Sign in with your work account
        </button>
      )}
      <form
        onSubmit={(event) => {
          event.preventDefault();
          submit.run();
        }}
      >
        <label for="key">{oidc ? "Or use an agent key" : "Agent key"}</label>
        <div class="row">
          <input
            id="key"
            type="password"
            autocomplete="current-password"
            required
            value={key}
            onInput={(event) => setKey(event.currentTarget.value)}
          />
          <button class={oidc ? "" : "primary"}>Sign in</button>
        </div>
      </form>
    </section>
  );
}
