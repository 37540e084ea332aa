#include "load.hpp"

#include <unistd.h>

#include <cerrno>
#include <condition_variable>
#include <exception>
#include <mutex>
#include <optional>
#include <thread>
#include <utility>

#include "capsules.hpp"
#include "farheap/errors.hpp"
#include "runtime/api/process_heaps.hpp"
#include "waiting.hpp"

namespace farheap::python {

struct Load::Line {
  const pid_t process = getpid();
  std::stop_source stop;
  frame::ArrowOwner<ArrowSchema> schema;

  std::mutex mutex;
  std::condition_variable_any changed;
  /// One that is not live ends the stream.
  std::optional<frame::ArrowOwner<ArrowArray>> offered;
  bool wants_batch = false;
  bool has_ended = false;
  std::exception_ptr error;

  static Line& of(ArrowArrayStream* stream) { return *static_cast<Line*>(stream->private_data); }

  /// It is lent, since the line outlives the append.
  static int get_schema(ArrowArrayStream* stream, ArrowSchema* out) {
    *out = *of(stream).schema.get();
    out->release = [](ArrowSchema* lent) { lent->release = nullptr; };
    return 0;
  }
  static int get_next(ArrowArrayStream* stream, ArrowArray* out) {
    Line& line = of(stream);
    std::unique_lock lock(line.mutex);
    line.wants_batch = true;
    line.changed.notify_all();
    if (!line.changed.wait(lock, line.stop.get_token(), [&] { return line.offered.has_value(); })) {
      return ECANCELED;
    }
    line.wants_batch = false;
    *out = std::exchange(line.offered, std::nullopt)->take();
    return 0;
  }

  void run(Append append) {
    ArrowArrayStream stream{&get_schema, &get_next,
                            [](ArrowArrayStream*) -> const char* { return "it was stopped"; },
                            [](ArrowArrayStream* self) { self->release = nullptr; }, this};
    std::exception_ptr thrown;
    try {
      std::exchange(append, {})(stream, stop.get_token());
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

Load::Load(const py::capsule& schema, Append append) : line_(std::make_shared<Line>()) {
  line_->schema = take_schema(schema);
  std::thread(&Line::run, line_, std::move(append)).detach();
}

Load::~Load() {
  if (line_ && !line_->is_forked()) line_->stop.request_stop();
}

void Load::add(const py::capsule& batch) { hand_over(take_array(batch)); }

void Load::commit() { hand_over({}); }

void Load::hand_over(frame::ArrowOwner<ArrowArray> batch) {
  Line& line = *line_;
  if (line.is_forked()) throw Forked("the append began before a fork(), and this is the child");
  {
    const std::scoped_lock lock(line.mutex);
    line.offered = std::move(batch);
    line.changed.notify_all();
  }
  const auto is_done = [&] { return line.has_ended || (line.wants_batch && !line.offered); };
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
