// One job's workers. There are never more than there have been threads asking at once.
#pragma once

#include <atomic>
#include <condition_variable>
#include <mutex>
#include <thread>

#include "physics/visits/visitor.hpp"
#include "physics/worker/process.hpp"

namespace tidewright::physics::worker {

// A worker that has loaded and constructed the physics. For one thread at a time.
class Worker {
 public:
  // Takes `count` records from the desk. False if they make no sense.
  using RecordSink = std::function<bool(TakeRecords)>;
  static constexpr std::size_t visits_max = 32;

  Worker(const Stage& stage, std::unique_ptr<Process> process, bool may_take_turns);

  Desk& desk() const { return process_->desk(); }
  const std::string& last_printed() const { return process_->last_printed(); }
  bool holds_too_much() { return process_->holds_too_much(); }
  bool may_take_turns() const { return may_take_turns_; }
  // For the next request, which may have two bricks for each of visits_max.
  Served<Location> lend(field::BrickProvider& bricks, field::BrickKey key);
  // Meanwhile it lends any brick of the member that is asked for. Afterwards it holds none.
  Served<Done> carry_out(const Request& request, field::BrickProvider* bricks = nullptr,
                         std::uint32_t member = 0, const RecordSink& records = {});

 private:
  Served<Location> lend(field::BrickProvider& bricks, field::BrickKey key, std::size_t place);

  const Stage& stage_;
  const std::size_t brick_bytes_, loans_max_;
  std::vector<field::BrickValues> held_;  // the loans, and then the visits' bricks
  std::shared_ptr<SharedMemory> copies_;  // for any of them that is in private memory
  const std::unique_ptr<Process> process_;
  const bool may_take_turns_;
};

// Safe on any thread.
class Pool {
 public:
  // It is done again, in a fresh worker, if the last one was lost from outside.
  using Attempt = std::function<Served<>(Worker&, const Precautions&)>;

  Pool(job::SharedJob job, Manner manner);

  const Stage& stage() const { return stage_; }
  Result<> use(const Attempt& attempt, Precautions precautions = {});
  // As use(), but says false as soon as a step has lost its worker after a fill value, and adds that step to
  // the precautions.
  Result<bool> use_until_forgiven(const Attempt& attempt, Precautions& precautions);
  void interrupt();
  void look_at_idle();
  std::string printed() const;

 private:
  Served<> try_once(const Attempt& attempt, const Precautions& precautions, bool& was_idle);
  std::unique_ptr<Worker> take_idle(bool waits);
  Served<> equip();
  Served<std::unique_ptr<Worker>> start(std::unique_ptr<Process> process);
  void keep_printed(std::string_view text);

  const Stage stage_;
  const Start start_;

  mutable std::mutex mutex_;
  std::condition_variable given_back_;
  // These three lines stay as they are once there has been a worker.
  Descriptor library_, interrupt_;
  std::shared_ptr<const SharedMemory> tables_;  // of the grid
  Process::Setting setting_;
  bool interrupted_ = false;
  std::atomic<bool> allows_turns_ = true;
  std::size_t busy_ = 0;
  std::string first_printed_, last_printed_;
  std::size_t printed_bytes_ = 0;
  std::vector<std::pair<std::thread::id, std::unique_ptr<Worker>>>
      idle_;  // with the thread that last had each
};

}  // namespace tidewright::physics::worker
