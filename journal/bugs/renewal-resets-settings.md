# Renewing a membership reset the hospital's network settings and its region

## How it showed

A review (R4) renewed a site that reached only a pinned load balancer. The pin went, the one address that its firewall allowed was replaced, and a renewal without `--region` erased the regions of all 400 sites.

## The cause

`enrol accept` wrote a whole new kit, and the root remembered nothing about the sites that it had admitted.

## The fix

A renewal leaves `cluster.toml` as it is, comments included. That holds for kits that are not pinned too, since they have followed the nodes' moves and the offline root has not. The one exception is such a kit that is given a load balancer's address, because the guide offers that.
If the admission has other addresses, the command names them and says how to take them.

The root keeps each site's last membership in its folder, and takes the region from there. A site that an earlier release admitted is not there, so a request also carries the kit's membership. The root checks its own signature on that, so a hospital cannot choose its region.

We thought of keeping the old region in the ledger instead. But the committee is chosen from the signed memberships, which would then have said something else than the roster.

## What is left

A renewal can change a region, but not remove it.
