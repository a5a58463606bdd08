// How the coordinator divides a job's work among the nodes, and what they tell it to that end.
// A cut is a hint: following an old or a bad one costs only time.
#pragma once

#include <map>
#include <optional>

#include "base/seats.hpp"
#include "field/brick.hpp"
#include "job/sector.hpp"

namespace tidewright::job {

// Some of a pool's dealt seats. Seat n is [n, n + 1), and a span may have a part of it.
struct NodeSpan {
  double from = 0, to = 0;

  double size() const { return to - from; }
  bool operator==(const NodeSpan&) const = default;
  void serialize(auto& archive) { archive(from, to); }
};

// Names a tile. That of the next row has the next key.
using TileKey = std::uint32_t;

// Who owns the tiles of one member.
struct Ownership {
  struct Run {
    TileKey first = 0, last = 0;
    NodeId owner = no_node;

    bool operator==(const Run&) const = default;
    void serialize(auto& archive) { archive(first, last, owner); }
  };

  Seats seats;  // of its pool
  NodeSpan span;
  std::vector<Run> dealt;  // in order; any other tile has a fixed owner in the span

  void serialize(auto& archive) { archive(seats, span, dealt); }
};

// Of one pool.
struct Cut {
  // Divides some nodes' bricks in two. Bricks are ordered along `axis` first. Those before `brick` go to the
  // lower nodes, those after it to the upper, and `brick` itself may be shared.
  struct Plane {
    std::uint8_t axis = 0;
    field::BrickIndex brick = 0;
    float share_below = 0;

    void serialize(auto& archive) { archive(axis, brick, share_below); }
  };
  // A k-d tree. A run of nodes is halved, and planes[n - 1] divides those before node n from the rest.
  struct Tree {
    std::vector<NodeId> nodes;
    std::vector<Plane> planes;
    // If bricks have owners: those, and the only bricks that the tree divides, in order.
    Ownership owners;
    std::vector<field::BrickIndex> shed;
    std::vector<field::BrickIndex> recalled;  // those whose crowds are to go back to their owners, in order

    void serialize(auto& archive) { archive(nodes, planes, owners, shed, recalled); }
  };

  std::uint32_t version = 0;  // above those of all the job's earlier cuts; 0 before the first
  std::uint32_t pool = 0;
  std::map<std::uint32_t, Tree> trees;  // by member
  std::vector<NodeId> passed_over;      // owners that are to step nothing, in order
  // The share of the wind whose tiles the next cut may move, and the windows that were left at this one.
  double movable = 1;
  std::uint32_t windows_left = 0;

  void serialize(auto& archive) { archive(version, pool, trees, passed_over, movable, windows_left); }
};

// What all nodes hear of the job's pools.
struct PoolNews {
  struct Pool {
    std::uint32_t survey = 0;  // it changes whenever the pool's living nodes have all reported afresh
    bool settled = false;      // the particles that its last cut moved have arrived

    void serialize(auto& archive) { archive(survey, settled); }
  };

  std::vector<Pool> pools;
  std::vector<std::uint32_t> joined;  // as placement::Pools takes it
  // `cuts` bring a node that has any version from `since` on to `version`.
  std::uint32_t since = 0, version = 0;
  std::vector<Cut> cuts;
  std::optional<Sector> sector;  // unless a new coordinator has yet to learn it

  void serialize(auto& archive) { archive(pools, joined, since, version, cuts, sector); }
};

// One node's work for one member. Seconds are of one of its threads. "Lately" is a few beats.
struct MemberWork {
  struct Brick {
    field::BrickIndex brick = 0;
    float left_s = 0;   // to take the particles that are in it to the end of the run
    float spent_s = 0;  // lately

    void serialize(auto& archive) { archive(brick, left_s, spent_s); }
  };

  // Where there are many, some stand for their neighbours too. But if bricks have owners, these are the
  // heaviest, and `rest` is the sum of the others; or, until the member is placed, a sample.
  std::vector<Brick> bricks;
  Brick rest;
  float loading_s = 0;  // to get one brick from another node, at every snapshot that is left
  float step_ns = 0;    // the usual cost here, by which `left_s` was reckoned
  float particles = 0;
  std::uint32_t windows_left = 0;  // for the oldest of them
  float steps = 0, hops = 0;       // lately
  bool unplaced = false;           // the node's cut has no blocks for this member

  void serialize(auto& archive) {
    archive(bricks, rest, loading_s, step_ns, particles, windows_left, steps, hops, unplaced);
  }
};

struct Workload {
  std::uint32_t cut = 0;  // the node has all cuts up to this version
  bool settled = false;   // it has seeded its shards, and sent all particles that it can to their blocks
  std::map<std::uint32_t, MemberWork> members;
  float moving_s = 0;  // what it would cost to send all its particles away
  // Since its pool's cut: what it has spent on stepping, and on loading bricks outside its block.
  float stepping_s = 0, straying_s = 0;
  float availability = 1;  // see node::Availability
  bool shares_wind =
      false;  // with other jobs, now or through its disk cache, so owners must be the fixed ones
  std::optional<Sector> sector;  // the last that it heard

  void serialize(auto& archive) {
    archive(cut, settled, members, moving_s, stepping_s, straying_s, availability, shares_wind, sector);
  }
};

}  // namespace tidewright::job
