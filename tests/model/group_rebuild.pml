/* An extent whose group loses two replicas, twice at most, while writers append to it and take it over.
 *
 * journal.pml shows that a takeover and a recovery keep the commits of a quorum, so both are atomic here, and a log is
 * only its length. A rebuild keeps one replica, and the other two copy it. A writer that takes over must find every
 * commit, or know that it may not have.
 *
 * Each -D option that test_rebuild_model.py lists removes one rule of the protocol. */

#define WRITER_COUNT 3
#define MAX_LENGTH 2
#define MAX_REBUILD_COUNT 2

#define next(index) ((index + 1) % 3)
#define max(first, second) (first > second -> first : second)
#define is_quorum(first) (is_serving[first] && is_serving[next(first)])
#define has_length(index, length) (epochs[index] == epoch && lengths[index] >= length)

byte lengths[3];
byte epochs[3];
byte rebuild_numbers[3];
byte confirmed_numbers[3];
bool is_serving[3] = true;
byte rebuild_count;
byte survivor;
byte commit_length;
byte last_epoch;

inline select_replica(index) {
  if
  :: index = 0
  :: index = 1
  :: index = 2
  fi
}

inline copy_log(source, target) {
  if
  :: epochs[source] > epochs[target] || (epochs[source] == epochs[target] && lengths[source] > lengths[target]) ->
    epochs[target] = epochs[source];
    lengths[target] = lengths[source]
  :: else
  fi;
  rebuild_numbers[target] = max(rebuild_numbers[source], rebuild_numbers[target]);
  confirmed_numbers[target] = max(confirmed_numbers[source], confirmed_numbers[target])
}

/* The controller ends a replaced writer before its machine learns the addresses of new replicas. */
#ifdef CONFIRM_BY_REPLACED_WRITER
#define is_running true
#else
#define is_running (epoch == last_epoch)
#endif

#ifdef CONFIRM_UNCONFIRMED_LOG
#define may_confirm true
#else
#define may_confirm (!may_have_lost_records)
#endif

#ifdef CONFIRM_ON_ONE_REPLICA
#define holds_commits(first) (is_serving[first] && has_length(first, own_commit_length))
#else
#define holds_commits(first) \
  (is_quorum(first) && has_length(first, own_commit_length) && has_length(next(first), own_commit_length))
#endif

active [WRITER_COUNT] proctype write_extent() {
  byte epoch, first, own_commit_length;
  bool may_have_lost_records;

end_takeover:
  atomic {
    last_epoch == _pid && (is_quorum(0) || is_quorum(1) || is_quorum(2));
    if
    :: is_quorum(0) -> first = 0
    :: is_quorum(1) -> first = 1
    :: is_quorum(2) -> first = 2
    fi;
    d_step {
      copy_log(first, next(first));
      copy_log(next(first), first);
#ifdef ACCEPT_EARLIER_CONFIRMATION
      may_have_lost_records = rebuild_numbers[first] > 0 && confirmed_numbers[first] == 0;
#else
      may_have_lost_records = rebuild_numbers[first] > confirmed_numbers[first];
#endif
      assert(may_have_lost_records || lengths[first] >= commit_length);
      last_epoch++;
      epoch = last_epoch;
      epochs[first] = epoch;
      epochs[next(first)] = epoch;
      own_commit_length = lengths[first];
      commit_length = max(commit_length, own_commit_length);
      first = 0
    }
  }
end_writing:
  do
  :: atomic {
      is_running;
      select_replica(first);
      if
      :: is_quorum(first) && has_length(first, own_commit_length) && has_length(next(first), own_commit_length) &&
         own_commit_length < MAX_LENGTH ->
        own_commit_length++;
        lengths[first] = own_commit_length;
        lengths[next(first)] = own_commit_length;
        commit_length = max(commit_length, own_commit_length)
      /* The writer still has the records that one replica lacks. */
      :: is_serving[first] && epochs[first] == epoch ->
        lengths[first] = own_commit_length
      :: may_confirm && holds_commits(first) ->
        confirmed_numbers[first] = max(confirmed_numbers[first], rebuild_numbers[first])
      :: skip
      fi;
      first = 0
    }
  od
}

active proctype run_replicas() {
  byte index;

end:
  do
  :: atomic {
      rebuild_count < MAX_REBUILD_COUNT && is_quorum(0) && is_quorum(1);
      select_replica(survivor);
      rebuild_count++;
      for (index : 0 .. 2) {
        if
        :: index != survivor ->
          is_serving[index] = false;
          lengths[index] = 0;
          epochs[index] = 0;
          rebuild_numbers[index] = 0;
          confirmed_numbers[index] = 0
        :: else
        fi
      }
      index = 0
    }
  /* A recovery, or gossip and a transfer. */
  :: atomic {
      select_replica(index);
      if
      :: !is_serving[index] ->
        copy_log(next(index), index);
        copy_log(next(next(index)), index);
#ifndef SERVE_WITHOUT_REBUILD_NUMBER
        rebuild_numbers[index] = rebuild_count;
#endif
        is_serving[index] = true
      :: is_serving[index] -> copy_log(next(index), index)
      fi;
      index = 0
    }
  od
}
