#include "load.hpp"

#include <unistd.h>

#include <atomic>
#include <condition_variable>
#include <cstdint>
#include <deque>
#include <exception>
#include <mutex>
#include <thread>
#include <utility>
#include <variant>

#include "base/default_floats.hpp"
#include "capsules.hpp"
#include "farheap/errors.hpp"
#include "runtime/api/process_heaps.hpp"
#include "waiting.hpp"

namespace farheap::python {

struct Load::Line final : frame::BatchSource {
  enum class Copying : std::uint8_t { kDone, kNoRoomYet, kLeftToAppend };
  /// A copy of a few rows takes far more than their bytes.
  static constexpr std::size_t kMostCopies = 64;

  Line(frame::ArrowOwner<ArrowSchema> its_schema, frame::Nans its_nans)
      : columns(std::move(its_schema)), nans(its_nans) {}

  const pid_t process = getpid();
  std::stop_source stop;
  frame::ArrowOwner<ArrowSchema> columns;
  const frame::Nans nans;
  /// For copies. It is zero until the append has asked for a batch.
  std::atomic<std::size_t> room_bytes{0};

  std::mutex mutex;
  std::condition_variable_any changed;
  std::deque<Next> offered;
  std::size_t copied_bytes = 0;
  bool wants_batch = false;
  bool has_ended = false;
  std::exception_ptr error;

  const ArrowSchema& schema() override { return *columns.get(); }
  Next next(std::size_t slice_bytes) override {
    room_bytes = slice_bytes;
    std::unique_lock lock(mutex);
    wants_batch = true;
    if (offered.empty()) changed.notify_all();
    if (!changed.wait(lock, stop.get_token(), [&] { return !offered.empty(); })) {
      throw InvalidArgument("the batches were stopped, so nothing was appended");
    }
    wants_batch = false;
    Next first = std::move(offered.front());
    offered.pop_front();
    if (const auto* copy = std::get_if<frame::CopiedBatch>(&first)) {
      copied_bytes -= copy->bytes;
      if (offered.size() < kMostCopies / 2) changed.notify_all();
    }
    return first;
  }

  void offer(Next batch) {
    const std::scoped_lock lock(mutex);
    if (const auto* copy = std::get_if<frame::CopiedBatch>(&batch)) copied_bytes += copy->bytes;
    offered.push_back(std::move(batch));
    changed.notify_all();
  }

  Copying copy(const ArrowArray& batch) try {
    const DefaultFloats floats;
    const std::size_t bytes = frame::imported_bytes(schema(), batch, 0, batch.length);
    if (bytes > room_bytes) return Copying::kLeftToAppend;
    {
      std::unique_lock lock(mutex);
      const bool may_go_on = changed.wait_for(lock, kBetweenSignalChecks, [&] {
        return has_ended || (copied_bytes + bytes <= room_bytes && offered.size() < kMostCopies);
      });
      if (!may_go_on) return Copying::kNoRoomYet;
      if (has_ended) return Copying::kLeftToAppend;
    }
    offer(frame::CopiedBatch{frame::import_rows(schema(), batch, 0, batch.length, nans), bytes});
    return Copying::kDone;
  } catch (const Error&) {
    return Copying::kLeftToAppend;  // It meets the same fault, and fails.
  }

  void run(Append append) {
    std::exception_ptr thrown;
    try {
      std::exchange(append, {})(*this, stop.get_token());
    } catch (...) {
      thrown = std::current_exception();
    }
    const std::scoped_lock lock(mutex);
    error = thrown;
    has_ended = true;
    changed.notify_all();
  }

  bool happens_within(std::chrono::milliseconds time, auto condition) {
    const WithoutGil unlocked;
    std::unique_lock lock(mutex);
    return changed.wait_for(lock, time, condition);
  }
  bool is_forked() const { return getpid() != process; }
};

Load::Load(const py::capsule& schema, frame::Nans nans, Append append)
    : line_(std::make_shared<Line>(take_schema(schema), nans)) {
  std::thread(&Line::run, line_, std::move(append)).detach();
}

Load::~Load() {
  if (line_ && !line_->is_forked()) line_->stop.request_stop();
}

void Load::add(const py::capsule& batch) {
  frame::ArrowOwner<ArrowArray> array = take_array(batch);
  if (!try_copy(*array.get())) lend(std::move(array));
}

void Load::commit() { lend({}); }

bool Load::try_copy(const ArrowArray& batch) {
  Line& line = *line_;
  if (line.is_forked() || line.room_bytes == 0 || batch.release == nullptr || batch.length == 0) {
    return false;
  }
  while (true) {
    const Line::Copying result = short_call([&] { return line.copy(batch); });
    if (result != Line::Copying::kNoRoomYet) return result == Line::Copying::kDone;
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
  }
}

void Load::lend(frame::ArrowOwner<ArrowArray> batch) {
  Line& line = *line_;
  if (line.is_forked()) throw Forked("the append began before a fork(), and this is the child");
  line.offer(std::move(batch));
  const auto is_done = [&] { return line.has_ended || (line.wants_batch && line.offered.empty()); };
  while (!line.happens_within(kBetweenSignalChecks, is_done)) {
    if (PyErr_CheckSignals() != 0) throw py::error_already_set();
  }
  const std::scoped_lock lock(line.mutex);
  has_outcome_ = line.has_ended;
  if (line.error) std::rethrow_exception(line.error);
}

bool Load::is_open() const { return !has_outcome_ && !line_->stop.stop_requested(); }

void Load::stop() {
  if (line_->is_forked()) return;
  if (!has_outcome_) runtime::note_dropped_errors();
  line_->stop.request_stop();
  line_->happens_within(kTimeToStop, [&] { return line_->has_ended; });
}

}  // namespace farheap::python
