// What one job's reading threads share with the event loop about its store: what that charges, and the ranges
// that they leave to the relay. Safe on any thread.
#pragma once

#include <future>
#include <mutex>

#include "base/shared_view.hpp"
#include "field/files.hpp"
#include "supply/store_gauge.hpp"

namespace tidewright::supply {

// A larger range is worth a request of its own.
constexpr std::uint64_t relayed_bytes_max = 1 * MiB;

// Whether the object lies at a URL, and is that file of the wind or a part of it.
bool belongs_to(const platform::Object& object, const field::Files& files, std::uint32_t file);

// A range for which a reading thread waits.
class Order {
 public:
  struct Range {
    std::uint32_t member, file;
    platform::Object object;
    std::uint64_t offset, bytes;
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

  bool is_relaying() const { return is_relaying_; }
  // Blocks. It is empty if the caller must ask the store itself.
  SharedView relay(Order::Range range);
  // For the event loop. It must call this often until it has given false.
  std::vector<std::unique_ptr<Order>> take_orders(bool wants_more);

 private:
  const platform::Clock& clock_;
  mutable std::mutex mutex_;
  StoreGauge gauge_;
  std::atomic<bool> is_relaying_ = false;
  std::vector<std::unique_ptr<Order>> orders_;
  std::size_t reads_ = 0, helpers_ = 0;
};

}  // namespace tidewright::supply
