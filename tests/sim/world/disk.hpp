// One process's use of its machine's drive: calls take time, and changes keep their order.
#pragma once

#include <deque>

#include "platform/disk.hpp"
#include "sim/world/conditions.hpp"
#include "sim/world/drive.hpp"
#include "sim/world/event_loop.hpp"

namespace tidewright::sim {

class Disk : public platform::Disk {
 public:
  Disk(Scheduler& scheduler, EventLoop& loop, Drive& drive, const DiskConditions& conditions, Dice dice);

  void list(Done<std::vector<File>> done) override;
  void read(const std::string& name, std::uint64_t offset, std::size_t size, Done<Bytes> done) override;
  void uncache(const std::string& name, std::uint64_t offset, std::size_t size) override {
    drive_.uncache(name, offset, offset + size);
  }
  void inspect(const std::string& name, std::uint64_t offset, std::size_t size,
               std::function<void(ByteView)> look, Done<> done) override {
    uncache(name, offset, size);
    read(name, offset, size, [=, this](const Result<Bytes>& bytes) {
      uncache(name, offset, size);
      done(bytes.map(look));
    });
  }
  void append(const std::string& name, SharedView bytes, Done<> done) override;
  void sync(const std::string& name, Done<> done) override;
  void remove(const std::string& name, Done<> done) override;
  std::uint64_t free_bytes() const override { return drive_.spares_all ? 0 : all_free_bytes(); }
  std::uint64_t all_free_bytes() const override { return drive_.hides_fullness ? GiB : drive_.free_bytes(); }

  // The process died: an append under way is cut short, and later changes never happen.
  void stop();
  void slow_down(double factor) { slowdown_ = factor; }
  // Takes the drive for this long, after whatever has it already. Returns how soon that is over.
  Duration occupy(Duration time);
  // Like a frozen file system: changes wait, and the listings behind them, but reads do not.
  void freeze(Duration time) { thaws_at_ = scheduler_.now() + occupy(time); }

 private:
  struct Change {
    enum class Kind { append, sync, remove } kind;
    std::string name;
    SharedView bytes;
    Done<> done;
  };
  void ask(Change change);
  void begin_next();
  void finish_first();
  Result<> append_now(const std::string& name, ByteView bytes);
  Result<> sync_now(const std::string& name);
  std::uint64_t size_of(const std::string& name) const;
  Duration time_for(Duration latency, std::size_t bytes);

  Scheduler& scheduler_;
  EventLoop& loop_;
  Drive& drive_;
  const DiskConditions& conditions_;
  Dice dice_;
  std::deque<Change> changes_;
  std::map<std::string, std::uint64_t> sizes_;  // as this process has made them
  double slowdown_ = 1;
  Duration free_at_{}, thaws_at_{};
};

}  // namespace tidewright::sim
