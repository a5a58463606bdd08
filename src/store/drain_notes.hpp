// Every data folder notes which addresses are draining, so that a drain outlives the registry.
#pragma once

#include <map>
#include <memory>

#include "membership/view.hpp"
#include "platform/disk.hpp"
#include "store/paper.hpp"

namespace tidewright::store {

// The operator's last word on an address.
struct Drain {
  std::uint64_t serial = 0;  // as in membership::Member
  bool is_on = false;

  bool operator==(const Drain&) const = default;
  void serialize(auto& archive) { archive(serial, is_on); }
};
using Drains = std::map<std::string, Drain>;

inline const std::string drains_name = "drained.nodes";
Bytes drain_lines(const Drains& drains, ClusterId cluster);
Drains drains_in(ByteView bytes, ClusterId cluster);
// Returns those that were news.
Drains merge(Drains& drains, const Drains& more);
// It changes with every change of service.
std::uint64_t sum_of_serials(const membership::View& view);

class DrainNotes {
 public:
  DrainNotes(platform::Disk& disk, ClusterId cluster, std::function<void()> changed)
      : disk_(disk), cluster_(cluster), changed_(std::move(changed)) {}

  bool loaded() const { return loaded_; }
  bool is_writing() const { return busy_ && !unwritten_.empty(); }
  // The sum_of_serials() of the last view of which all is on the disk.
  std::uint64_t noted() const { return noted_; }
  // Those about members that the view does not know of.
  const Drains& unheeded() const { return unheeded_; }

  void set_view(std::shared_ptr<const membership::View> view);
  // What could not be read or written is tried again at each.
  void on_listing(const std::vector<platform::Disk::File>& listing);

 private:
  void take(ByteView file);
  void compare();
  void write();

  platform::Disk& disk_;
  const ClusterId cluster_;
  std::function<void()> changed_;
  std::shared_ptr<const membership::View> view_ = std::make_shared<membership::View>();
  Drains drains_, unwritten_, unheeded_;
  std::uint64_t noted_ = 0;
  bool loaded_ = false, busy_ = false;
};

}  // namespace tidewright::store
