// Who is in the cluster. A view is a hint: acting on an old or wrong one costs only time.
#pragma once

#include <string>
#include <vector>

#include "base/seats.hpp"

namespace tidewright::membership {

enum class Standing : std::uint8_t {
  absent,  // silent or gone: routed around in every role
  slow,    // its copies count and can be read, but it is given no work while others can take it
  present,
};

inline const char* name_of(Standing standing) {
  return standing == Standing::absent ? "absent" : standing == Standing::slow ? "slow" : "present";
}

// What the operator has said of a node. The registry keeps it, so the values stay as they are.
enum class Service : std::uint8_t {
  serving,
  draining,   // it is at best slow, takes no copies, and has those that it holds made elsewhere too
  forgotten,  // it is absent, and neither expected nor shown. If it comes back after all, it is serving
};

inline const char* name_of(Service service) {
  return service == Service::serving ? "serving" : service == Service::draining ? "draining" : "forgotten";
}

struct Member {
  std::string address;  // "host:port"
  std::string host;     // the machine: two copies of a chunk go to different ones, if there are several
  DiskId disk = 0;
  std::uint64_t incarnation = 0;  // drawn each time the process starts
  std::uint16_t threads = 1;
  std::uint64_t field_memory_bytes = 0;
  Standing standing = Standing::absent;
  std::uint64_t particle_memory_bytes = 0;
  std::uint32_t absences = 0;  // so that a node can tell that it was given up on, however briefly
  std::string zone;  // hosts that may fail together, such as a rack. Without one, its host is its zone
  Service service = Service::serving;
  bool has_disk_cache = false;
  bool has_useless_disk = false;     // it has been full, failing or hung for some seconds
  std::uint64_t service_serial = 0;  // rises whenever its service is set, even across a new registry

  // Its absence would be a fault.
  bool is_expected() const { return standing != Standing::absent || service == Service::serving; }
  bool operator==(const Member&) const = default;
  void serialize(auto& archive) {
    archive(address, host, disk, incarnation, threads, field_memory_bytes, standing, particle_memory_bytes,
            absences, zone, service, has_disk_cache, has_useless_disk, service_serial);
  }
};

struct View {
  std::uint64_t version = 0;  // set by compare-and-swap, so one version is one view
  NodeId coordinator = no_node;
  std::vector<Member> members;  // by NodeId
  Seats seats;                  // clients are not told of them

  bool alive(NodeId node) const {
    return node < members.size() && members[node].standing != Standing::absent;
  }
  bool present(NodeId node) const {
    return node < members.size() && members[node].standing == Standing::present;
  }
  // The coordinator of a large cluster has a node's worth of work already. Whatever else it is given is late.
  bool only_coordinates(NodeId node) const {
    constexpr std::size_t large_cluster = 128;
    return node == coordinator && members.size() > large_cluster;
  }
  bool stays(NodeId node) const { return alive(node) && members[node].service == Service::serving; }
  // The process that was alive as `node` in an earlier view is absent or replaced in this one.
  bool has_lost(NodeId node, const View& earlier) const {
    return earlier.alive(node) &&
           (!alive(node) || members[node].incarnation != earlier.members[node].incarnation);
  }
  void serialize(auto& archive) { archive(version, coordinator, members); }
};

}  // namespace tidewright::membership
