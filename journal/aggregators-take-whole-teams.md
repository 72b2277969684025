# Aggregators take whole teams

## The problem

Teams became the default, and a team's uploads [wait for each other at the nodes](parking.md). Only replicas could park, so aggregators took no uploads in any round of several teams. That undid [their gain](aggregators-take-uploads.md) for nearly every large study.

## The options

Only the last was built.

| Option | Verdict |
|---|---|
| Each site keeps its own aggregator, and the nodes believe what an aggregator says that it holds | A liar could have a site's mates added to the replicas' sums, and then keep that site's upload back. Every sum would be voided in every round. |
| The upload alone goes to the team's aggregator, while the site polls another node | A site's guard against a lying aggregator watches the node that it polls, so it would need a second one. |
| The aggregator holds the uploads and tells the log nothing | The scheduler would blame the mates of a dropout for being late, and they would be refused as `late`. |
| The whole site moves to its team's node, and the aggregator parks as a replica does | Chosen. |

## The design

- In a cluster with aggregators, the invited teams go round the nodes in turn. Site and aggregator work that out from the invitation, and the site moves its poll there. The teams are thus spread evenly, which hashing the sites' names did not do.
- An aggregator takes an upload only if its team is to meet there. So no team is split between two aggregators, which would not believe each other.
- `Command::Park` carries the site's signature, so an aggregator can log no upload that was not offered to it. No replica adds a mate's upload on an aggregator's word. The aggregator goes first, and a mate that had to go to a replica follows.
- An aggregator hands on whole teams in one sum, where they fit.
- A site believes "parked" from an aggregator only so far that it waits there. It counts as delivered once a replica says `accepted` or `left_out`. A team that was parked whole and never added is now refused as `late`, so the sites of a liar notice that they miss rounds, and leave it as before.
  If `left_out` did not count, the mates of each dropout would leave their honest aggregator for two hours, and most sites would soon be at the replicas.

## Measurements

These are 90 sites in 30 teams with 1.4M parameters, on nodes whose links carry 30 Mbit/s. It is `six_aggregators.toml` with `teams = true` and a quorum of 54, made small enough for a machine that other work kept busy, at a load of 200 to 330 on 32 cores. The build had the tests' optimization.

| | Three replicas | With six aggregators | Gain |
|---|---|---|--:|
| Version 1, s | 141.0 | 86.8 | 1.6 |
| Version 2, s | 79.1 | 48.4 | 1.6 |
| Its uploads at the fullest node, MB | 182 | 60 | |

No run had a violation or an aborted round. Before the change, aggregators took none of these uploads. The full 300 sites and separate machines were not run.

## The tests

`aggregators_take_the_uploads_of_several_teams_amid_random_storms` plays eight seeds of the deterministic simulation with two or three teams and two aggregators, of which one lies in every third seed. The ledger's `parking` tests have a forged entry, and a team that is held back. No test has an aggregator that parks and then holds a team back for several rounds.
