# Where sessions and replicas start

## The problem

On 131 one-core machines, the busiest session's commit took 3.5 ms, where a local flush and the first of two peers takes 1.4 ms. The planner at 5b9f063 reserved a quarter of the machines for replicas,
so no session had a local one. It put all three paths of a strategy on one core, used 428 of 500 machines, and gave each group three adjacent machines, so that one rack held a quorum.

## Options

| Question | Options | Choice and reason |
|---|---|---|
| Groups | One per machine, with three replicas on each machine; disjoint triples | Triples. A machine has one replica process and one log, and a third as many pairs of machines share a group. The first plan was one per machine, and was changed before it was committed. `journal_groups = N` still gives it |
| The feed's streams | Hashed over all groups; over a few | At most 8 *shared* groups. Every publisher reads the feed's journal at times, so with 300 groups it would hold 900 connections, and bulk writes would share each log with commits |
| Packing | The former bisection on a bound; one greedy pass | One pass: 0.19 s for the unit test with 300 strategies and 1,000 machines. The bisection visits every machine 20 times for each session |
| Replays | Always on idle machines; with their `sim` host | With `sim`, unless that is known to be busy. Apart, they build a third set of books, for work that is 2% of the busiest machine's time. They would also make two small runs need 12 machines instead of 8 |
| `live` and `sim` of one strategy | Always apart; by cost | By cost. Apart, the feed is received twice, which only pays if they take many steps |
| Neighbours without zones | Thirds of the list; a distance | A distance of an eighth of the list. The last machine of one third and the first of the next are neighbours |

## Wrong guesses

- **That a plain greedy pass keeps instruments together.** With 4 instruments, 24 strategies and 4 machines, it built 20 of the 32 possible books, where the bisection built 8. A bin's load now counts only
  a twentieth until it reaches the mean, which gives 13. The rest is the price of separating the paths.
- **That the services could be placed with all loads known.** Before the home groups exist, every session's records count towards the shared groups. Six of 36 machines then got no session.

## Not built

- The first placement ignores the machines' speeds. [Moves](session-moves.md) correct it.
- Only the first placement counts other runs, by their planned load. Later they show as a machine's wait per step.
- A resumed run keeps its groups, so its sessions start on their former triples even if the cluster has grown.
