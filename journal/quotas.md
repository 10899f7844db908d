# Quotas: a design that is not built

None of the following has been run or measured. A draft gave credentials an `account` field; it was removed, since nothing read it.

- **Owner.** The roster lists accounts and quotas, and a credential names its account. A placement names its creator's account by index, servers check that at creation, and moves keep it.
  That changes the credential, the roster, the placement and two replies, so after a release it needs a feature level.
- **Usage.** A server's digest table already has an entry for each share, and knows which changed. Running sums there cost nothing for an
  unchanged file. A manager's scan would follow the number of files.
- **Liars.** A manager sums the reports without the two highest, which never exceeds the honest sum, and sends the sums to the servers.
  Lowering those two to the third instead lets two liars add a fifth to an account that is on ten servers.
- **Enforcement.** Servers refuse only creations, and flag their other replies. A writer stops before it proposes if over f say so. Refusing proposals or stagings
  could strand an unfinished write, since a share cannot tell a takeover's staging from a new one. A modified client can therefore keep growing existing files.
- **Overshoot.** The two omitted servers' part, that of unreachable servers, one reporting interval of writes, and uploads in progress.
