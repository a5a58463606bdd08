#include "physics/worker/pool.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <unistd.h>

#include "physics/calls/complaint.hpp"
#include "physics/compile/forms.hpp"
#include "physics/worker/confinement.hpp"

namespace tidewright::physics::worker {
namespace {

// Then the error is `unavailable`, and the node tries again later.
constexpr int losses_from_outside_max = 20;
// So too after fewer, if they have taken this long: other nodes may do better.
constexpr int slow_losses_max = 3;
constexpr std::chrono::seconds slow_losses_time{10};
constexpr std::size_t first_printed_bytes_max = 3 * KiB;

// It is in memory, so that a full or noexec disk does not matter. No worker can change it for the others.
Descriptor file_of(ByteView library) {
  Descriptor file(memfd_create("physics", MFD_CLOEXEC | MFD_ALLOW_SEALING));
  const bool whole = pwrite(file.get(), library.data(), library.size(), 0) == std::ssize(library) &&
                     fcntl(file.get(), F_ADD_SEALS, F_SEAL_WRITE | F_SEAL_SHRINK | F_SEAL_GROW) == 0;
  return whole ? std::move(file) : Descriptor();
}

Start start_for(const job::Job& job, const Manner& manner) {
  Start start{job, manner, getpid()};
  start.job.text = start.job.physics.source = "";
  start.job.physics.library = {};
  start.job.field.files = {};
  return start;
}

tl::unexpected<Loss> cannot_share() {
  return verdict(
      unavailable("no memory can be shared with the physics' worker; see `ulimit -n` and `-f`").value());
}

std::string printable(std::string_view text) { return quotable(text, 8 * KiB); }

// With an object for each lane, a physics' tables may use up memory that is ample for one.
bool turns_may_explain(const Loss& loss, const Worker& worker) {
  return worker.may_take_turns() && worker.desk().progress.has_many_objects != 0 &&
         (loss.kind == Loss::Kind::crash ? !loss.progress.met_fill_value()
                                         : loss.error.message.find(ran_out_of_memory) != std::string::npos);
}

}  // namespace

Worker::Worker(const Stage& stage, std::unique_ptr<Process> process, bool may_take_turns)
    : stage_(stage),
      brick_bytes_(stage.bricks.floats_max() * sizeof(float)),
      loans_max_(loans_max(brick_bytes_)),
      held_(loans_max_),
      process_(std::move(process)),
      may_take_turns_(may_take_turns) {}

Served<Location> Worker::lend(field::BrickProvider& bricks, field::BrickKey key) {
  held_.emplace_back();
  return lend(bricks, key, held_.size() - 1);
}

Served<Location> Worker::lend(field::BrickProvider& bricks, field::BrickKey key, std::size_t place) {
  held_[place].reset();
  Result<field::BrickValues> values = bricks.get(key);
  if (!values) return verdict(values.error());
  const ByteView bytes(reinterpret_cast<const std::byte*>(values->get()), brick_bytes_);
  if (const auto memory = SharedMemory::holding(bytes)) {
    held_[place] = std::move(*values);
    return process_->share(*memory, bytes.data());
  }
  const std::size_t stride = 64 * divide_up(brick_bytes_, 64);
  if (!copies_) copies_ = SharedMemory::create((loans_max_ + 2 * visits_max) * stride);
  if (copies_->file() < 0) return cannot_share();
  std::byte* const copy = copies_->data() + place * stride;
  std::memcpy(copy, bytes.data(), bytes.size());
  return process_->share(*copies_, copy);
}

Served<Done> Worker::carry_out(const Request& request, field::BrickProvider* bricks, std::uint32_t member,
                               const RecordSink& records) {
  for (Served<Answer> answer = process_->ask(request);;) {
    TW_TRY(answer);
    if (const auto* failed = std::get_if<Failed>(&*answer)) {
      // A physics that forges this only keeps its own job from starting.
      const bool may_pass = failed->is_the_machines && std::holds_alternative<Start>(request);
      return verdict(
          {may_pass ? Error::Kind::unavailable : Error::Kind::failure, printable(failed->message)});
    }
    if (auto* done = std::get_if<Done>(&*answer)) {
      held_.assign(loans_max_, nullptr);
      process_->forget_regions_if_many();
      return std::move(*done);
    }
    Reply reply;
    if (const auto* borrow = std::get_if<Borrow>(&*answer)) {
      const field::BrickKey key = borrow->key;
      if (!bricks || borrow->loan >= loans_max_ || key.member != member || key.brick >= stage_.bricks.end() ||
          key.snapshot >= stage_.job->field.times.size())
        return nonsense();
      const Served<Location> location = lend(*bricks, key, borrow->loan);
      TW_TRY(location);
      reply.brick = *location;
    } else if (!records || !records(std::get<TakeRecords>(*answer))) {
      return nonsense();
    }
    answer = process_->ask(reply);
  }
}

Pool::Pool(job::SharedJob job, Manner manner)
    : stage_{std::move(job), manner},
      start_(start_for(*stage_.job, manner)),
      setting_{.confined = manner.confinement == Confinement::strict,
               .step_seconds_max = stage_.job->physics.step_seconds_max,
               .print = [this](std::string_view text) { keep_printed(text); }} {}

void Pool::keep_printed(std::string_view text) {
  if (!setting_.confined) {
    std::fwrite(text.data(), 1, text.size(), stderr);
    return;
  }
  const std::lock_guard lock(mutex_);
  first_printed_ += text.substr(0, first_printed_bytes_max - first_printed_.size());
  printed_bytes_ += text.size();
}

std::string Pool::printed() const {
  const std::lock_guard lock(mutex_);
  if (printed_bytes_ == first_printed_.size()) return printable(first_printed_);
  return printable(fmt::format("{}\n[...]\n{}", first_printed_, last_printed_));
}

void Pool::interrupt() {
  decltype(idle_) ended;  // outlives the lock, which a worker's last words take
  const std::lock_guard lock(mutex_);
  interrupted_ = true;
  eventfd_write(interrupt_.get(), 1);
  std::swap(ended, idle_);
  given_back_.notify_all();
}

// A physics that has forged its answer goes on running.
void Pool::look_at_idle() {
  decltype(idle_) ended;  // outlives the lock
  const std::lock_guard lock(mutex_);
  for (auto& each : idle_)
    if (each.second->holds_too_much()) ended.push_back(std::move(each));
  std::erase_if(idle_, [](const auto& each) { return !each.second; });
}

// The caller counts as busy, whether or not it gets one. If it `waits`, then for as long as others are.
std::unique_ptr<Worker> Pool::take_idle(bool waits) {
  std::unique_lock lock(mutex_);
  if (waits) {
    --busy_;
    given_back_.wait(lock, [&] { return !idle_.empty() || busy_ == 0 || interrupted_; });
  }
  ++busy_;
  if (idle_.empty()) return nullptr;
  // The thread's own last worker is likeliest to be on its core.
  auto chosen = std::ranges::find(idle_, std::this_thread::get_id(), &decltype(idle_)::value_type::first);
  if (chosen == idle_.end()) --chosen;
  std::unique_ptr<Worker> worker = std::move(chosen->second);
  idle_.erase(chosen);
  return worker;
}

// Makes whatever workers need and the pool lacks, since there may have been no descriptors the last time.
Served<> Pool::equip() {
  std::shared_ptr<const SharedMemory> tables = stage_.bricks.grid().tables();
  const std::lock_guard lock(mutex_);
  if (interrupted_) return verdict(unavailable("the job has stopped").value());
  if (setting_.library >= 0) return {};
  if (tables && tables->file() < 0) {
    const auto copy = SharedMemory::create(tables->size());
    if (copy->file() < 0) return cannot_share();
    std::memcpy(copy->data(), tables->data(), tables->size());
    tables = copy;
  }
  library_ = file_of(form_for(stage_.set, stage_.job->physics.library));
  interrupt_ = Descriptor(eventfd(0, EFD_CLOEXEC));
  if (library_.get() < 0 || interrupt_.get() < 0) return cannot_share();
  tables_ = std::move(tables);
  setting_.library = library_.get();
  setting_.interrupt = interrupt_.get();
  return {};
}

Served<std::unique_ptr<Worker>> Pool::start(std::unique_ptr<Process> process) {
  Start start = start_;
  if (tables_) start.grid_tables = process->share(*tables_, tables_->data()).region;
  start.may_take_turns = allows_turns_;
  auto worker = std::make_unique<Worker>(stage_, std::move(process), start.may_take_turns);
  TW_TRY(worker->carry_out(start));
  return worker;
}

// `was_idle` says whether the worker had served before.
Served<> Pool::try_once(const Attempt& attempt, const Precautions& precautions, bool& was_idle) {
  std::unique_ptr<Worker> worker = take_idle(false);
  Served<std::unique_ptr<Process>> process;
  if (!worker) process = equip().and_then([&] { return Process::spawn(setting_); });
  if (!process) worker = take_idle(true);  // for want of processes or descriptors, threads take turns
  was_idle = worker != nullptr;

  Served<> served;
  if (!worker) {
    served = std::move(process)
                 .and_then(std::bind_front(&Pool::start, this))
                 .map([&](std::unique_ptr<Worker> started) { worker = std::move(started); });
  }
  if (served) served = attempt(*worker, precautions);
  decltype(idle_) ended;  // outlives the lock
  const std::lock_guard lock(mutex_);
  --busy_;
  given_back_.notify_all();
  if (worker && !served && turns_may_explain(served.error(), *worker)) {
    if (allows_turns_.exchange(false)) std::swap(ended, idle_);
    served.error().kind = Loss::Kind::outside;  // so it is tried again, and now with one object
  }
  if (worker && !served && served.error().error.kind != Error::Kind::unavailable)
    last_printed_ = worker->last_printed();
  if (served && !interrupted_ && (allows_turns_ || !worker->may_take_turns()))
    idle_.emplace_back(std::this_thread::get_id(), std::move(worker));
  return served;
}

Result<> Pool::use(const Attempt& attempt, Precautions precautions) {
  for (;;) {
    const Result<bool> is_done = use_until_forgiven(attempt, precautions);
    TW_TRY(is_done);
    if (*is_done) return {};
  }
}

Result<bool> Pool::use_until_forgiven(const Attempt& attempt, Precautions& precautions) {
  std::optional<Loss> of_batch;  // that is an error unless one of its particles explains it
  bool has_slept = false;
  // Another node may have the memory. A physics that forges the words holds up only its own job.
  const auto excused = [&](Error error) {
    if (setting_.confined && error.message.find(ran_out_of_memory) != std::string::npos &&
        is_memory_limited())
      return unavailable(fmt::format("{}, but {}", error.message, under_a_limit));
    return tl::unexpected(std::move(error));
  };
  const auto error_of = [&](const Loss& loss, std::string_view more = "") {
    return excused(loss.progress.blame(*stage_.job, printable(loss.error.message) + std::string(more)));
  };
  const auto began = std::chrono::steady_clock::now();
  for (int losses_from_outside = 0;;) {
    bool was_idle = false;
    precautions.seeks_a_crash = of_batch.has_value();
    const Served<> served = try_once(attempt, precautions, was_idle);
    if (served) return of_batch ? error_of(*of_batch, only_together) : Result<bool>(true);
    const Loss& loss = served.error();
    const Progress& at = loss.progress;
    if (loss.kind == Loss::Kind::verdict) return excused(loss.error);
    if (loss.kind == Loss::Kind::outside) {
      if (was_idle) continue;  // it may have ended long ago, with the thread that started it
      const bool is_slow = setting_.confined && std::chrono::steady_clock::now() - began > slow_losses_time;
      if (++losses_from_outside >= (is_slow ? slow_losses_max : losses_from_outside_max))
        return tl::unexpected(loss.error);
    } else if (at.function == Function::step && at.lane == Progress::whole_batch) {
      if (std::exchange(precautions.one_at_a_time, true)) return error_of(loss);
      // A whole batch may be too slow, or trip over a NaN, with no particle at fault.
      if (loss.kind == Loss::Kind::crash && !at.met_fill_value()) of_batch = loss;
    } else if (at.met_fill_value()) {
      const int lane = at.lane & (batch_size_max - 1);
      const std::pair step(at.id[lane], at.step[lane]);
      if (std::ranges::count(precautions.missing, step) > 0) return error_of(loss);
      precautions.missing.push_back(step);
      precautions.one_at_a_time = true;
      return false;
    } else if (loss.kind != Loss::Kind::slept || std::exchange(has_slept, true)) {
      return error_of(loss);  // but one sleep is forgiven, since a frozen process looks asleep
    }
  }
}

}  // namespace tidewright::physics::worker
