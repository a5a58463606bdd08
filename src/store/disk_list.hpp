// Every data folder keeps a list of all the cluster's disks, so that a new registry knows whom to wait for.
// docs/control.md has the rules.
#pragma once

#include <algorithm>
#include <map>
#include <optional>
#include <set>

#include "platform/disk.hpp"
#include "store/paper.hpp"

namespace tidewright::store {

using DiskAddresses = std::map<DiskId, std::string>;  // where each was last seen, or nothing

struct DiskList {
  struct Version {
    std::uint64_t founding = 0;  // the same in all lists that descend from one first list
    std::uint64_t serial = 0;    // higher in each later one; 0 if there is no list

    auto operator<=>(const Version&) const = default;
    void serialize(auto& archive) { archive(founding, serial); }
  };
  Version version;
  DiskAddresses disks;

  void serialize(auto& archive) { archive(version, disks); }
};

// Each list has a file of its own, so the last one stays whole until the next is synced. The `seal` is that
// of the cluster's notes of deletions, so an opened back-up and its original share no list.
std::string list_name(std::uint64_t serial, std::uint64_t seal);
std::optional<std::uint64_t> list_named_by(const std::string& name, std::uint64_t seal);
bool is_list(const std::string& name);                   // of any cluster
std::uint64_t serial_named_by(const std::string& name);  // of such a list
Bytes list_line(const DiskList& list, std::uint64_t seal);
std::optional<DiskList> list_in(ByteView file, std::uint64_t seal);

// What a node reports of its list. The list itself travels only if the coordinator has another version.
struct ListState {
  bool is_read = false;  // and so are its deeds and its notes of deletions
  DiskList::Version version;
  bool is_synced = false;
  bool has_jobs = false;          // deeds, or notes of deletions
  bool predates_lists = false;    // Tidewright 0.13.0 or earlier wrote those
  std::uint64_t lost_serial = 0;  // of a list that the folder has had, and that can no longer be read
  bool has_unread_notes = false;  // part of its file of deletions cannot be read
  bool is_damaged = false;        // its list or its notes were found damaged, and are not yet written again

  bool operator==(const ListState&) const = default;
  void serialize(auto& archive) {
    archive(is_read, version, is_synced, has_jobs, predates_lists, lost_serial, has_unread_notes, is_damaged);
  }
};

class DiskListFile {
 public:
  DiskListFile(platform::Disk& disk, std::uint64_t seal, std::function<void()> changed)
      : disk_(disk), seal_(seal), changed_(std::move(changed)) {}

  const DiskList& list() const { return list_; }
  bool is_read() const { return is_read_; }
  bool is_synced() const { return is_synced_; }
  bool predates_lists() const { return predates_lists_; }
  std::uint64_t lost_serial() const { return lost_serial_; }
  bool is_damaged() const { return is_damaged_ || lost_serial_ > 0; }

  // Unless it has a later one.
  void keep(DiskList list);
  // What could not be read or written, or has vanished, is tried again at each. The list is also reread from
  // the device, at a pace that its size sets, and written again if it is damaged.
  void on_listing(const std::vector<platform::Disk::File>& listing);

 private:
  void read(std::set<std::uint64_t> serials);
  void scrub();
  void replace();
  void write();

  platform::Disk& disk_;
  const std::uint64_t seal_;
  std::function<void()> changed_;
  DiskList list_;
  std::set<std::uint64_t> files_;  // by serial
  std::uint64_t lost_serial_ = 0, scrub_credit_bytes_ = 0;
  bool is_damaged_ = false;
  bool is_read_ = false, is_written_ = false, is_synced_ = false, predates_lists_ = false, busy_ = false;
};

}  // namespace tidewright::store
