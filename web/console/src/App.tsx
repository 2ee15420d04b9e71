import { useLayoutEffect, useState } from "preact/hooks";
import { guardHistory } from "./address";
import { Desk } from "./Desk";
import { CustomerPage } from "./pages/CustomerPage";
import { Refused } from "./parts/Refused";
import { SignIn } from "./SignIn";
import { useSession } from "./useSession";

const customerToken = () => new URLSearchParams(location.hash.slice(1)).get("view");

export function App() {
  const [token, setToken] = useState(customerToken);
  useLayoutEffect(() => {
    const follow = () => setToken(customerToken());
    addEventListener("hashchange", follow);
    return () => removeEventListener("hashchange", follow);
  }, []);
  if (token === null) return <Console />;
  return (
    <main class="customer">
      <CustomerPage key={token} token={token} />
    </main>
  );
}

function Console() {
  useLayoutEffect(guardHistory, []);
  const { state, first, expired, signingOut, change, signOut } = useSession();
  const signedIn = state?.signed_in && !expired;
  return (
    <>
      <header class="top">
        <a class="brand" href="#">
          <img src="icon.svg" alt="" width="22" height="22" />
          Freezeframe
        </a>
        {/* While the cluster cannot say whether there is a sign-in, the browser may well hold one. One that has ended leaves its tickets behind. */}
        {(state?.signed_in ?? first.refusal) && (
          <p class="who">
            <bdi>{state?.name}</bdi>
            <button class="link" onClick={signOut}>
              Sign out
            </button>
          </p>
        )}
      </header>
      <main>
        <Refused refusal={first.refusal} retryAt={first.retryAt} retry={first.retry} />
        {signingOut && (
          <section class="card sign-in">
            <h1>Signing out</h1>
            <Refused
              {...signingOut}
              effect="The console stays locked in this browser, at every port of this host. The sign-in itself ends once the server answers, so leave this tab open."
            />
          </section>
        )}
        {state?.revocation_owed && (
          <p class="notice warn" role="status">
            You are signed out in this browser. The cluster has not recorded it yet, so a copy of this sign-in could
            still work until it has.
          </p>
        )}
        {signedIn && <Desk examples={state.examples ?? []} />}
        {state && !signedIn && <SignIn oidc={state.oidc} expired={expired} onChange={change} />}
      </main>
    </>
  );
}
