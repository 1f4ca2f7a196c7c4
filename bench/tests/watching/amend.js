// Lets a test change each status before the page sees it, and refuses to look up the key "refused".

const realFetch = fetch;

fetch = async (url, options) => {
  if (options.body?.includes("refused")) return Response.json({ error: "the job has stopped or failed" }, { status: 409 });
  const real = await (await realFetch(url, options)).json();
  if (url.pathname === "/status") window.amend?.(real);
  return Response.json(real);
};
