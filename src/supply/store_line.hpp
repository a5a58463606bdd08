// What one job's reading threads share with the event loop about its store: what that charges, and the ranges
// that they leave to the relay. Safe on any thread.
#pragma once

#include <condition_variable>
#include <future>
#include <mutex>

#include "base/shared_view.hpp"
#include "field/slab.hpp"
#include "supply/store_gauge.hpp"

namespace tidewright::supply {

// Objects are divided into regions of this size, and one node is asked for all of each.
constexpr std::uint64_t region_bytes = 4 * MiB;

// Whether the object lies at a URL, and is that file of the wind or a part of it.
bool belongs_to(const platform::Object& object, const field::Files& files, std::uint32_t file);

// A range within one region, for which a reading thread waits.
class Order {
 public:
  struct Range {
    field::SlabKey slab;  // any that it is read for
    std::uint32_t file;
    platform::Object object;
    std::uint64_t offset, bytes;
    bool from_disk;  // of another node, and not from the store
  };

  explicit Order(Range its_range) : range(std::move(its_range)) {}
  Order(const Order&) = delete;
  // Unless it has been met, the thread then asks the store itself.
  ~Order() { promise_.set_value(std::move(bytes_)); }

  std::future<SharedView> outcome() { return promise_.get_future(); }
  void meet(SharedView bytes) { bytes_ = std::move(bytes); }

  const Range range;

 private:
  std::promise<SharedView> promise_;
  SharedView bytes_;
};

class StoreLine {
 public:
  explicit StoreLine(const platform::Clock& clock) : clock_(clock) {}

  void note(const platform::Toll& toll);
  void note_cached();  // a range was in this node's disk cache
  StoreGauge gauge() const;

  // One read of slabs, which may ask for several ranges side by side.
  class Read {
   public:
    explicit Read(StoreLine& line);
    Read(const Read&) = delete;
    ~Read();

    std::size_t ranges_at_once();

   private:
    StoreLine& line_;
    std::size_t helpers_ = 0;  // threads beside its own
  };

  // Blocks until a small request may begin, and then gives true; or until ranges are joined.
  bool await_turn();
  void end_turn();

  // While its own disk has the wind of an earlier job, others' may well have what that lacks.
  bool borrows() const { return borrows_; }
  bool is_joining() const { return is_joining_; }
  // Blocks. It is empty if the caller must ask the store itself.
  SharedView relay(Order::Range range);
  // For the event loop, which must call it often from then on, until close(). It reviews those two.
  std::vector<std::unique_ptr<Order>> take_orders();
  void close();

 private:
  const platform::Clock& clock_;
  mutable std::mutex mutex_;
  std::condition_variable has_room_;
  platform::Instant heard_at_;
  StoreGauge gauge_;
  std::optional<platform::Instant> cached_at_;
  bool is_open_ = false;  // somebody takes orders
  std::atomic<bool> borrows_ = false, is_joining_ = false;
  std::vector<std::unique_ptr<Order>> orders_;
  std::size_t reads_ = 0, helpers_ = 0, turns_ = 0;
};

}  // namespace tidewright::supply
