// What is said on Channel::store, between nodes and by readers. Every request may be repeated.
#pragma once

#include <variant>

#include "base/wire.hpp"
#include "platform/network.hpp"
#include "store/inventory.hpp"
#include "store/paper.hpp"

namespace tidewright::store {

// Names a chunk on its way to a node. The answer repeats it.
struct Ticket {
  NodeId to = no_node;
  ChunkKey key;
  std::uint64_t fingerprint = 0;
  std::uint32_t bytes = 0;
  std::uint32_t attempt = 0;  // how often it has been sent, so that old answers can be told from new
  bool confirmed = false;     // as in its CopyOrder

  void serialize(auto& archive) { archive(to, key, fingerprint, bytes, attempt, confirmed); }
};

// "Sync this chunk." It is the rest of the frame, so it need not be copied at either end.
struct Put {
  Ticket ticket;
  ByteView chunk;

  void save(wire::Writer& out) const {
    out(ticket);
    out.put(chunk.data(), chunk.size());
  }
  void load(wire::Reader& in) {
    in(ticket);
    chunk = in.take(in.left());
  }
};

// "Have you this chunk, and if not, would you take it?"
struct Ask {
  Ticket ticket;

  void serialize(auto& archive) { archive(ticket); }
};

struct Verdict {
  enum class Kind : std::uint8_t {
    stored,   // synced
    wanted,   // not here, and there is room
    wait,     // being written, or cannot be taken this moment: ask again
    refused,  // the disk is full or failing
    differs,  // another chunk is here under that key
  };
  Kind kind = Kind::wait;
  std::string detail;  // for the last two

  void serialize(auto& archive) { archive(kind, detail); }
};

struct Answer {
  Ticket ticket;
  DiskId disk = 0;
  Verdict verdict;

  void serialize(auto& archive) { archive(ticket, disk, verdict); }
};

struct Fetch {
  ChunkKey key;
  std::uint64_t id = 0;  // unless 0, a node that is swamped says Busy

  void serialize(auto& archive) { archive(key, id); }
};

struct Fetched {
  ChunkKey key;
  ByteView chunk;  // empty if it cannot be served. As in Put, it is the rest of the frame

  void save(wire::Writer& out) const {
    out(key);
    out.put(chunk.data(), chunk.size());
  }
  void load(wire::Reader& in) {
    in(key);
    chunk = in.take(in.left());
  }
};

// The same slices of several legs of a shard. With no slices, it asks only how the legs begin and end.
struct ReadSlices {
  std::uint64_t id = 0;
  JobId job = 0;
  std::uint32_t shard = 0;
  std::uint32_t first_leg = 0, end_leg = 0;
  std::uint32_t first_slice = 0, end_slice = 0;

  void serialize(auto& archive) { archive(id, job, shard, first_leg, end_leg, first_slice, end_slice); }
};

struct Slices {
  struct Leg {
    std::uint32_t leg = 0;
    std::vector<std::uint32_t> sizes;
    Bytes bytes;                            // the slices, end to end
    std::uint64_t before = 0, outcome = 0;  // of the shard, as the leg began and as it ended

    static Leg of(ChunkKey key, const Entry& entry) {
      return {.leg = key.leg, .before = entry.before, .outcome = outcome_of(key.shard, entry.tally)};
    }
    void serialize(auto& archive) { archive(leg, sizes, bytes, before, outcome); }
  };
  std::uint64_t id = 0;
  // Legs asked for before this one that are not in `legs` are not here. The rest did not fit.
  std::uint32_t end_leg = 0;
  std::vector<Leg> legs;

  void serialize(auto& archive) { archive(id, end_leg, legs); }
};

// "Read your chunks of this job from the disk, beginning with this key."
struct Verify {
  std::uint64_t id = 0;
  ChunkKey from;
  bool deed = false;  // of that job, instead of its chunks

  void serialize(auto& archive) { archive(id, from, deed); }
};

struct Verified {
  struct Copy {
    std::uint32_t shard = 0, leg = 0;
    std::uint64_t fingerprint = 0, outcome = 0;

    void serialize(auto& archive) { archive(shard, leg, fingerprint, outcome); }
  };
  std::uint64_t id = 0;
  DiskId disk = 0;
  std::vector<Copy> intact;
  std::uint32_t damaged = 0;     // they have now left the inventory
  std::optional<ChunkKey> next;  // where to go on, if there are more
  Filed deed;                    // as it was read, if it was asked for

  void serialize(auto& archive) {
    archive(id, disk, intact, damaged, next, deed.defined, deed.stamp, deed.doubted);
  }
};

// "Work out this question on the same slices of as many of these legs as you can, from the first on."
struct Query {
  static constexpr std::uint32_t legs_max = 4096, trajectories_max = 32'768, carried_bytes_max = 48 * KiB;
  // All but its question.
  static constexpr std::size_t other_bytes_max =
      legs_max + trajectories_max / 8 + carried_bytes_max + 4 * KiB;

  std::uint64_t id = 0;
  JobId job = 0;
  std::uint32_t shard = 0, first_leg = 0;
  std::vector<std::uint8_t> wanted;  // for each leg: whether to read it, or only tell how it begins and ends
  bool with_endings = false;         // read those too in which some of the shard ends before the run does
  std::uint32_t first_slice = 0, end_slice = 0;
  Trajectory first = 0;  // in those slices
  std::uint32_t trajectories = 0;
  std::vector<std::uint8_t> chosen;  // a bit for each of them
  Bytes question;                    // see query/question.hpp
  Bytes carried;                     // by the Finding for the legs before

  bool has_chosen(std::uint32_t row) const { return (chosen[row / 8] >> row % 8 & 1) != 0; }
  std::uint64_t checksum() const;
  void serialize(auto& archive) {
    archive(id, job, shard, first_leg, wanted, with_endings, first_slice, end_slice, first, trajectories,
            chosen, question, carried);
  }
};

struct Finding {
  struct Leg {
    std::uint64_t before = 0, outcome = 0;

    void serialize(auto& archive) { archive(before, outcome); }
  };
  std::vector<Leg> legs;  // that it covers, which are of one run. None, if the first is not here
  Bytes answer, carried;
  std::optional<Error> error;  // which any other holder would meet too

  void serialize(auto& archive) { archive(legs, answer, carried, error); }
};

// The node checked the slices as it read them, and the checksum takes over from theirs. It also covers the
// query, as that arrived.
struct Found {
  std::uint64_t id = 0, checksum = 0;
  Finding finding;

  static Found to(const Query& query, Finding finding);
  bool answers(std::uint64_t query_checksum) const;
  void serialize(auto& archive) { archive(id, checksum, finding); }
};

// In answer to Fetch, ReadSlices, Query or Verify: try again shortly.
struct Busy {
  std::uint64_t id = 0;
  std::int64_t stalled_s = 0;  // to Verify: how long it has waited for one answer of its disk

  void serialize(auto& archive) { archive(id, stalled_s); }
};

using Message =
    std::variant<Put, Ask, Answer, Fetch, Fetched, ReadSlices, Slices, Verify, Verified, Busy, Query, Found>;

bool send(platform::Network& network, platform::Peer to, const Message& message);
bool send_chunk(platform::Network& network, platform::Peer to, const Ticket& ticket,
                SharedView chunk);  // a Put
std::optional<Message> decode_message(ByteView frame);

}  // namespace tidewright::store
