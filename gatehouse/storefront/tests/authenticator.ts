import type { Page } from "playwright-core";

/** A device that holds passkeys. It can be given another's, as when they are synced. */
export async function device(page: Page, transport: "internal" | "usb" = "internal") {
  const browser = await page.context().newCDPSession(page);
  await browser.send("WebAuthn.enable");
  const options = {
    protocol: "ctap2",
    transport,
    hasResidentKey: true,
    hasUserVerification: true,
    isUserVerified: true,
  } as const;
  const { authenticatorId } = await browser.send("WebAuthn.addVirtualAuthenticator", { options });
  const passkeys = async () =>
    (await browser.send("WebAuthn.getCredentials", { authenticatorId })).credentials;
  return {
    passkeys,
    async syncFrom(other: { passkeys: typeof passkeys }) {
      for (const credential of await other.passkeys())
        await browser.send("WebAuthn.addCredential", { authenticatorId, credential });
    },
    touch: (enabled: boolean) =>
      browser.send("WebAuthn.setAutomaticPresenceSimulation", { authenticatorId, enabled }),
    forge: () =>
      browser.send("WebAuthn.setResponseOverrideBits", { authenticatorId, isBogusSignature: true }),
    lose: () => browser.send("WebAuthn.removeVirtualAuthenticator", { authenticatorId }),
  };
}

/** The page's request for a new passkey first waits for `hook`. */
export async function whenMakingPasskey(page: Page, hook: () => unknown): Promise<void> {
  await page.exposeFunction("hook", hook);
  await page.evaluate(`{
    const create = navigator.credentials.create.bind(navigator.credentials);
    void (navigator.credentials.create = (options) => hook().then(() => create(options)));
  }`);
}
