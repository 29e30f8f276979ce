/* A stream that moves from one group of three replicas to another, while writers take it over.
 *
 * journal.pml shows that each extent keeps its commits, so the new extents are atomic here, and no replica restarts.
 * Each writer takes over the first extent, at any time. If that ends with a link, the writer follows it. If it is
 * empty, the writer appends a record, or links to a new extent of its own and appends there. A writer may stop after
 * any step. At most one record may commit as the stream's first, and each reader that starts afterwards must find it.
 *
 * Each -D option that test_journal_model.py lists removes one rule of the protocol. */

#define WRITER_COUNT 3

/* The content of the first extent. Writer w has the epoch w, the record w and the new extent w. */
#define EMPTY 0
#define make_link(writer) (WRITER_COUNT + writer)
#define is_link(content) (content > WRITER_COUNT)
#define get_target(content) (content - WRITER_COUNT)
#define next(index) ((index + 1) % 3)
#define get_position(index) (2 * log_epochs[index] + (contents[index] != EMPTY))
#define get_greater(first, second) (get_position(first) > get_position(second) -> first : second)

byte fences[3];
byte log_epochs[3];
byte contents[3];
bool is_known_committed[3];
byte extent_records[WRITER_COUNT + 1];
byte extent_fences[WRITER_COUNT + 1];
byte first_record;

#ifdef FOLLOW_UNCOMMITTED_LINK
#define has_committed_link(index) is_link(contents[index])
#else
#define has_committed_link(index) (is_link(contents[index]) && is_known_committed[index])
#endif

inline select_replica(index) {
  if
  :: index = 0
  :: index = 1
  :: index = 2
  fi
}

inline commit_record(record) {
  assert(first_record == EMPTY || first_record == record);
  first_record = record
}

/* A replica rejects a lower epoch, which ends the writer. */
inline write_copy(index) {
  fences[index] <= epoch;
  fences[index] = epoch;
  log_epochs[index] = epoch;
  contents[index] = content;
  is_known_committed[index] = false
}

/* Each of the three pairs can be a quorum, with either replica first. */
inline select_quorum() {
  select_replica(first);
  if
  :: second = next(first)
  :: second = next(next(first))
  fi
}

active [WRITER_COUNT] proctype write_stream() {
  byte epoch = _pid + 1;
  byte first, second, content, position;

end_takeover:
  atomic {
    select_quorum();
end_first_fence:
    fences[first] < epoch;
    fences[first] = epoch;
    content = contents[first];
    position = get_position(first);
    if
    :: has_committed_link(first) -> goto end_follow
    :: skip
    fi
  }
end_second_fence:
  d_step {
    fences[second] < epoch;
    fences[second] = epoch;
    content = (get_position(second) > position -> contents[second] : content);
    position = 0
  }
#ifdef IGNORE_ADOPTED_LINK
  content = (is_link(content) -> EMPTY : content);
#endif
  /* The adoption of an empty log and the append after it are one write here. */
  atomic {
    if
    :: content == EMPTY -> content = epoch
    :: content == EMPTY -> content = make_link(epoch)
    :: else
    fi;
    select_quorum()
  }
end_first_write:
  d_step { write_copy(first) }
#ifdef APPEND_BEFORE_LINK_COMMIT
  if
  :: is_link(content) -> goto end_follow
  :: else
  fi;
#endif
end_second_write:
  d_step {
    write_copy(second);
    is_known_committed[second] = true;
    if
    :: !is_link(content) -> commit_record(content)
    :: else
    fi
  }
end_follow:
  atomic {
    is_link(content) && extent_fences[get_target(content)] < epoch;
    extent_fences[get_target(content)] = epoch;
    if
    :: extent_records[get_target(content)] == EMPTY -> extent_records[get_target(content)] = epoch
    :: else
    fi;
    commit_record(extent_records[get_target(content)])
  }
}

#define read_record(content) (is_link(content) -> extent_records[get_target(content)] : content)
#define finds_record(index) \
  (read_record(contents[get_greater(index, next(index))]) == first_record && \
   (!has_committed_link(index) || read_record(contents[index]) == first_record))

/* A reader takes the greater log of a quorum, or one replica's committed link. */
active proctype read_stream() {
end:
  d_step { first_record != EMPTY -> assert(finds_record(0) && finds_record(1) && finds_record(2)) }
}
