#include "physics/worker/pool.hpp"

#include <fcntl.h>
#include <fmt/format.h>
#include <sys/eventfd.h>
#include <sys/mman.h>
#include <unistd.h>

#include "physics/complaint.hpp"

namespace tidewright::physics::worker {
namespace {

// Then the error is `unavailable`, and the node tries again later.
constexpr int losses_from_outside_max = 20;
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
  return verdict(unavailable("no memory can be shared with the physics' worker").value());
}

std::string printable(std::string_view text) { return quotable(text, 8 * KiB); }

}  // namespace

Worker::Worker(const Stage& stage, std::unique_ptr<Process> process)
    : stage_(stage),
      brick_bytes_(stage.bricks.floats_max() * sizeof(float)),
      loans_max_(loans_max(brick_bytes_)),
      held_(loans_max_),
      process_(std::move(process)) {}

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
    if (const auto* failed = std::get_if<Failed>(&*answer))
      return verdict({.message = printable(failed->message)});
    if (auto* done = std::get_if<Done>(&*answer)) {
      held_.assign(loans_max_, nullptr);
      process_->forget_regions_if_many();
      if (records && !records({done->records})) return nonsense();
      return std::move(*done);
    }
    Reply reply;
    if (const auto* borrow = std::get_if<Borrow>(&*answer)) {
      const field::BrickKey key = borrow->key;
      if (!bricks || borrow->loan >= loans_max_ || key.member != member ||
          key.brick >= stage_.bricks.count() || key.snapshot >= stage_.job->field.times.size())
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
      library_(file_of(stage_.job->physics.library)),
      interrupt_(eventfd(0, EFD_CLOEXEC)),
      setting_{library_.get(), interrupt_.get(), manner.confinement == Confinement::strict,
               stage_.job->physics.step_seconds_max, [this](std::string_view text) { keep_printed(text); }} {}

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
}

Served<std::unique_ptr<Worker>> Pool::take_worker() {
  if (const std::lock_guard lock(mutex_); interrupted_) {
    return verdict(unavailable("the job has stopped").value());
  } else if (!idle_.empty()) {
    // The thread's own last worker is likeliest to be on its core.
    auto chosen = std::ranges::find(idle_, std::this_thread::get_id(), &decltype(idle_)::value_type::first);
    if (chosen == idle_.end()) --chosen;
    std::unique_ptr<Worker> worker = std::move(chosen->second);
    idle_.erase(chosen);
    return worker;
  }
  Served<std::unique_ptr<Process>> process = Process::spawn(setting_);
  TW_TRY(process);
  Start start = start_;
  if (const auto tables = stage_.bricks.grid().tables()) {
    if (tables->file() < 0) return cannot_share();
    start.grid_tables = (*process)->share(*tables, tables->data()).region;
  }
  auto worker = std::make_unique<Worker>(stage_, std::move(*process));
  TW_TRY(worker->carry_out(start));
  return worker;
}

Served<> Pool::try_once(const Attempt& attempt, const Precautions& precautions) {
  Served<std::unique_ptr<Worker>> worker = take_worker();
  TW_TRY(worker);
  const Served<> served = attempt(**worker, precautions);
  const std::lock_guard lock(mutex_);
  if (served && !interrupted_) idle_.emplace_back(std::this_thread::get_id(), std::move(*worker));
  if (!served && served.error().error.kind != Error::Kind::unavailable)
    last_printed_ = (*worker)->last_printed();
  return served;
}

Result<> Pool::use(const Attempt& attempt) {
  Precautions precautions;
  std::optional<Loss> of_batch;  // that is an error unless one of its particles explains it
  bool has_slept = false;
  const auto error_of = [&](const Loss& loss, std::string_view more = "") {
    return tl::unexpected(
        loss.progress.blame(*stage_.job, printable(loss.error.message) + std::string(more)));
  };
  for (int losses_from_outside = 0;;) {
    const Served<> served = try_once(attempt, precautions);
    if (served) return of_batch ? error_of(*of_batch, only_together) : Result<>();
    const Loss& loss = served.error();
    const Progress& at = loss.progress;
    if (loss.kind == Loss::Kind::verdict) return tl::unexpected(loss.error);
    if (loss.kind == Loss::Kind::outside) {
      if (++losses_from_outside == losses_from_outside_max) return tl::unexpected(loss.error);
    } else if (at.function == Function::step && at.lane == Progress::whole_batch) {
      if (std::exchange(precautions.one_at_a_time, true)) return error_of(loss);
      // A whole batch may be too slow, or trip over a NaN, with no particle at fault.
      if (loss.kind == Loss::Kind::crash && !at.met_fill_value()) of_batch = loss;
    } else if (at.met_fill_value()) {
      const std::pair step(at.id[at.lane & 31], at.step[at.lane & 31]);
      if (std::ranges::count(precautions.missing, step) > 0) return error_of(loss);
      precautions.missing.push_back(step);
      precautions.one_at_a_time = true;
    } else if (loss.kind != Loss::Kind::slept || std::exchange(has_slept, true)) {
      return error_of(loss);  // but one sleep is forgiven, since a frozen process looks asleep
    }
  }
}

}  // namespace tidewright::physics::worker
