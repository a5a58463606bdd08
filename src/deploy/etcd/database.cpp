#include "deploy/etcd/database.hpp"

#include <fcntl.h>
#include <unistd.h>

#include <algorithm>
#include <map>
#include <protozero/pbf_reader.hpp>
#include <set>

#include "base/bytes.hpp"
#include "control/keys.hpp"
#include "deploy/etcd/raft_log.hpp"
#include "platform/real/files.hpp"

namespace tidewright::deploy {
namespace {

// From bbolt. The file is a tree of pages, some of whose leaves are the roots of further trees.
struct Page {
  std::uint64_t id;
  std::uint16_t kind, count;
  std::uint32_t overflow;  // how many more pages it takes
};
struct Meta {
  std::uint32_t magic, version, page_bytes, flags;
  std::uint64_t root, sequence, free_list, pages, transaction, checksum;
};
struct Branch {
  std::uint32_t offset, key_bytes;
  std::uint64_t page;
};
struct Leaf {
  std::uint32_t is_tree, offset, key_bytes, value_bytes;
};
constexpr std::uint16_t branch_page = 1, leaf_page = 2;
constexpr std::size_t element_bytes = 16, tree_head_bytes = 16, head_bytes_max = 1024, depth_max = 32;

bool holds(const Meta& meta) {
  std::uint64_t hash = 0xcbf29ce484222325;  // FNV-1a
  for (const std::byte byte : bytes_of(meta).first(offsetof(Meta, checksum)))
    hash = (hash ^ std::uint64_t(byte)) * 0x100000001b3;
  return hash == meta.checksum && meta.page_bytes > 0;
}

std::uint64_t big_endian(std::string_view bytes) {
  std::uint64_t number = 0;
  for (const char byte : bytes.substr(0, 8)) number = number << 8 | std::uint8_t(byte);
  return number;
}

// From etcd's mvcc package. An entry is filed under its revision, and names that again unless it is a
// deletion.
bool entry_is_in_place(std::string_view place, std::string_view head) {
  constexpr std::size_t place_bytes = 17;
  if (place.size() < place_bytes || place[8] != '_') return false;
  if (place.size() != place_bytes) return place.size() == place_bytes + 1 && place.back() == 't';
  try {
    protozero::pbf_reader fields(head.data(), head.size());
    return fields.next(3, protozero::pbf_wire_type::varint) && fields.get_uint64() == big_endian(place);
  } catch (const protozero::exception&) {
    return false;
  }
}

// The revision that created the entry, and its key, if it is a job's record.
std::optional<std::pair<std::uint64_t, std::string>> job_in(std::string_view head) {
  try {
    protozero::pbf_reader fields(head.data(), head.size());
    if (!fields.next(1, protozero::pbf_wire_type::length_delimited)) return std::nullopt;
    const std::string key = fields.get_bytes();
    if (!key.starts_with(control::keys::jobs) || !fields.next(2, protozero::pbf_wire_type::varint))
      return std::nullopt;
    return std::pair(fields.get_uint64(), key);
  } catch (const protozero::exception&) {
    return std::nullopt;
  }
}

class Walk {
 public:
  Walk(const std::filesystem::path& file, std::uint64_t log_index)
      : file_(::open(file.c_str(), O_RDONLY | O_CLOEXEC)), log_index_(log_index) {}

  Database read_all() {
    const auto first = read<Meta>(sizeof(Page));
    const auto second = read<Meta>((holds(first) ? first.page_bytes : ::getpagesize()) + sizeof(Page));
    meta_ = holds(second) && (!holds(first) || second.transaction > first.transaction) ? second : first;
    const bool sound = holds(meta_) &&
                       std::uint64_t(::lseek(file_.get(), 0, SEEK_END)) / meta_.page_bytes >= meta_.pages &&
                       check_page(meta_.root, "", 0) && order_.contains("key") && order_.contains("meta");
    if (!sound || unreadable_) return {.malformed = !unreadable_};
    std::vector<std::string> keys;
    keys.reserve(first_jobs_.size());
    for (const auto& [created, key] : first_jobs_) keys.push_back(key);
    return {.first_jobs = std::move(keys)};
  }

 private:
  std::string read(std::uint64_t at, std::size_t count) {
    std::string bytes(count, '\0');
    unreadable_ |= ::pread(file_.get(), bytes.data(), count, off_t(at)) < 0;
    return bytes;
  }
  template <class T>
  T read(std::uint64_t at) {
    return load<T>(reinterpret_cast<const std::byte*>(read(at, sizeof(T)).data()));
  }

  bool check_page(std::uint64_t id, const std::string& tree, std::size_t depth) {
    if (id >= meta_.pages || depth > depth_max || !seen_.insert(id).second) return false;
    const std::uint64_t at = id * meta_.page_bytes;
    const auto page = read<Page>(at);
    return page.id == id && id + page.overflow < meta_.pages &&
           check_elements(at, at + (page.overflow + std::uint64_t{1}) * meta_.page_bytes, tree, depth);
  }

  bool check_elements(std::uint64_t from, std::uint64_t end, const std::string& tree, std::size_t depth) {
    const auto page = read<Page>(from);
    if ((page.kind != branch_page && page.kind != leaf_page) || depth > depth_max) return false;
    for (std::size_t i = 0; i < page.count; ++i) {
      const std::uint64_t at = from + sizeof(Page) + i * element_bytes;
      if (at + element_bytes > end) return false;
      if (page.kind == branch_page ? !check_branch(at, tree, depth) : !check_leaf(at, end, tree, depth)) {
        return false;
      }
    }
    return true;
  }

  bool check_branch(std::uint64_t at, const std::string& tree, std::size_t depth) {
    const auto branch = read<Branch>(at);
    if (branch.key_bytes > head_bytes_max) return false;
    Order& order = order_[tree];
    order.least = read(at + branch.offset, branch.key_bytes);
    return order.least > order.last && check_page(branch.page, tree, depth + 1);
  }

  bool check_leaf(std::uint64_t at, std::uint64_t end, const std::string& tree, std::size_t depth) {
    const auto leaf = read<Leaf>(at);
    const std::uint64_t value = at + leaf.offset + leaf.key_bytes;
    if (value + leaf.value_bytes > end || leaf.key_bytes > head_bytes_max) return false;
    const std::string key = read(at + leaf.offset, leaf.key_bytes);
    Order& order = order_[tree];
    if (key < order.least || key <= std::exchange(order.last, key)) return false;
    if (leaf.is_tree != 0) {
      if (!tree.empty()) return false;  // etcd's trees all hang from the first
      order_.try_emplace(key);
      const auto root = read<std::uint64_t>(value);  // a small tree has none, and lies in the value
      return root != 0 ? check_page(root, key, depth + 1)
                       : check_elements(value + tree_head_bytes, value + leaf.value_bytes, key, depth + 1);
    }
    const std::string head = read(value, std::min<std::size_t>(leaf.value_bytes, head_bytes_max));
    // How far it has applied its log, and how far it has compacted.
    if (tree == "meta" && (key == "consistent_index" || key.ends_with("CompactRev")))
      return big_endian(head) <= log_index_;
    if (tree != "key") return true;
    if (const auto job = job_in(head)) first_jobs_.insert(*job);
    if (first_jobs_.size() > Database::first_jobs_max) first_jobs_.erase(std::prev(first_jobs_.end()));
    return entry_is_in_place(key, head);
  }

  platform::Descriptor file_;
  std::uint64_t log_index_;
  Meta meta_{};
  std::set<std::uint64_t> seen_;
  struct Order {
    std::string last, least;  // the last key that was met, and the least that may come next
  };
  std::map<std::string, Order> order_;  // by tree
  std::set<std::pair<std::uint64_t, std::string>> first_jobs_;
  bool unreadable_ = false;
};

}  // namespace

Database Database::read(const std::filesystem::path& etcd_data, std::uint64_t log_index) {
  return Walk(etcd_data / "member/snap/db", log_index).read_all();
}

Result<std::vector<std::string>> first_jobs_in_log(const std::filesystem::path& etcd_data) {
  // In each of etcd's requests a key is the first field, and follows its length.
  const std::size_t key_bytes = control::keys::record(0).size();
  const std::string mark = std::string{'\x0a', char(key_bytes)} + control::keys::jobs;
  std::vector<std::string> keys;
  TW_TRY(visit_committed_entries(etcd_data, [&](std::string_view entry) {
    const std::size_t at = entry.find(mark);
    if (at == std::string_view::npos || keys.size() == Database::first_jobs_max) return;
    const std::string_view key = entry.substr(at + 2, key_bytes);
    if (std::ranges::count(keys, key) == 0) keys.emplace_back(key);
  }));
  return keys;
}

}  // namespace tidewright::deploy
