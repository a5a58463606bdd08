// What nodes say to each other on Channel::control. Pulses go down a two-level tree, and each node
// answers with a report. All of it describes a state rather than an event, so a loss costs one beat.
#pragma once

#include "control/bulletin.hpp"
#include "control/etcd_room.hpp"
#include "control/inventory_feed.hpp"
#include "control/pace.hpp"
#include "control/requests.hpp"
#include "ledger/order.hpp"

namespace tidewright::control {

struct Accusation {
  std::uint64_t incarnation = 0;
  bool refuses = false;  // connections; or else it is silent

  void serialize(auto& archive) { archive(incarnation, refuses); }
};

// From a node to its relay.
struct Report {
  NodeId node = no_node;
  std::uint64_t incarnation = 0;
  std::optional<membership::Member> self;  // if the coordinator has another incarnation in mind
  std::uint64_t serial = 0;
  bool urgent = false;  // relays do not hold it for the beat

  // The last pulse that it had obeyed before it looked at anything below.
  Epoch epoch = 0;
  Duration round{};
  std::uint64_t version = 0;  // of its bulletin
  Duration held{};  // since that pulse came: the time for which the node and its relay chose to wait

  Lateness lateness;
  std::map<NodeId, Accusation> accused;  // living nodes that it cannot reach by any way
  job::TimeSpent time_spent;
  std::uint64_t control_messages = 0;
  store::DiskHealth disk;
  std::string etcd_fault;
  EtcdRoom etcd_room;
  std::vector<job::Activity> activities;
  std::map<JobId, Error> store_troubles;
  InventoryDelta inventory;
  std::uint64_t deletions_noted = 0;  // its disk has all those up to this version of the bulletin
  std::vector<job::Crash> crashes;    // of its earlier incarnations
  bool saw_lapse = false;             // it began again, since the registry is new or has gone back

  void serialize(auto& archive) {
    archive(node, incarnation, self, serial, urgent, epoch, round, version, held, lateness, accused,
            time_spent, control_messages, disk, etcd_fault, etcd_room, activities, store_troubles, inventory,
            deletions_noted, crashes, saw_lapse);
  }
};

// From a relay to the coordinator.
struct Bundle {
  NodeId relay = no_node;
  std::vector<Report> reports;

  void serialize(auto& archive) { archive(relay, reports); }
};

struct Orders {
  std::vector<ledger::TraceOrder> trace;
  std::vector<std::pair<JobId, std::uint32_t>> abandon;  // shards
  std::vector<store::CopyOrder> copy;
  std::vector<JobId> unseed;                            // uploads that no job came of
  std::vector<std::pair<JobId, std::uint32_t>> reseed;  // pieces that no living node has

  void serialize(auto& archive) { archive(trace, abandon, copy, unseed, reseed); }
};

// The part of a pulse that is for one node.
struct Directive {
  NodeId node = no_node;
  std::uint64_t incarnation = 0;
  std::uint64_t serial = 0;     // of its last report to arrive
  std::uint64_t inventory = 0;  // the last change in its inventory to arrive
  std::uint64_t base = 0;       // it needs the news since this version
  std::vector<JobId> definitions;
  Orders orders;
  // The traced jobs in which it has a part. It has been sent all cuts of each up to that version.
  std::map<JobId, std::uint32_t> jobs;

  void serialize(auto& archive) {
    archive(node, incarnation, serial, inventory, base, definitions, orders, jobs);
  }
};

struct Traced {
  JobStatus status;
  job::Pulse pulse;

  void serialize(auto& archive) { archive(status, pulse); }
};

// The part of a pulse that its nodes have in common.
struct Beat {
  Epoch epoch = 0;
  std::uint64_t coordinator = 0;  // its incarnation
  Duration round{};               // the coordinator's watch when it was sent
  Pace pace;
  Side side;
  bool yielding = false;       // the coordinator would like to be replaced
  bool informed = true;        // or else it may not yet know of a repair that is under way
  bool knows_jobs = true;      // or else disks are awaited, and what the bulletin says of jobs may be old
  std::vector<Traced> traced;  // the jobs that the pulse's directives name

  void serialize(auto& archive) {
    archive(epoch, coordinator, round, pace, side, yielding, informed, knows_jobs, traced);
  }
};

// From the coordinator to a relay, with a directive for each node behind it; and then to each of those.
struct Pulse {
  Beat beat;
  bool relayed = false;
  News news;
  std::map<JobId, Bytes> definitions;  // encoded jobs, as the directives name them
  std::vector<Directive> directives;

  void serialize(auto& archive) { archive(beat, relayed, news, definitions, directives); }
};

// From the coordinator to a relay, and then to each node named: keep this beside the job's chunks.
struct Filing {
  JobId job = 0;
  store::Deed deed;
  std::vector<NodeId> nodes;  // none, once it has been relayed

  void serialize(auto& archive) { archive(job, deed, nodes); }
};

// From the coordinator, for what the registry lacks.
struct FetchDeed {
  JobId job = 0;

  void serialize(auto& archive) { archive(job); }
};

struct FetchedDeed {
  JobId job = 0;
  store::Deed deed;

  void serialize(auto& archive) { archive(job, deed); }
};

// The list of disks. It travels as a Filing does, to the nodes that report an earlier one.
struct Listing {
  store::DiskList list;
  std::vector<NodeId> nodes;

  void serialize(auto& archive) { archive(list, nodes); }
};

// From the coordinator, to a node that reports a later one.
struct FetchList {
  void serialize(auto&) {}
};

// From a coordinator that awaits disks, by way of one node for each few, to where those were last seen. A
// node that runs there would otherwise look for the new registry only in its turn, which may take minutes.
struct Summons {
  std::vector<std::string> addresses;  // none, once it has been relayed

  void serialize(auto& archive) { archive(addresses); }
};

// See Canvass. A node whose disk does not work gives no answer.
struct DoesDiskWork {
  NodeId node = no_node;

  void serialize(auto& archive) { archive(node); }
};

struct DiskWorks {
  NodeId node = no_node;

  void serialize(auto& archive) { archive(node); }
};

using Message = std::variant<Request, Reply, Report, Bundle, Pulse, Filing, FetchDeed, FetchedDeed, Listing,
                             FetchList, store::DiskList, Summons, DoesDiskWork, DiskWorks>;

Bytes encode(const Message& message);
std::optional<Message> decode(ByteView frame);

}  // namespace tidewright::control
