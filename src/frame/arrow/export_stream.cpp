// A query as an Arrow stream. A scan pushes its rows and a receiver pulls them, so the scan runs on
// a thread of its own, and fills a queue that has a share of the query's memory.
#include <unistd.h>

#include <cerrno>
#include <chrono>
#include <condition_variable>
#include <deque>
#include <exception>
#include <functional>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <thread>
#include <utility>

#include "base/default_floats.hpp"
#include "base/uncancellable.hpp"
#include "farheap/arrow.hpp"
#include "farheap/errors.hpp"
#include "frame/arrow/export.hpp"
#include "frame/query/row_scan.hpp"

namespace farheap {
namespace frame {
namespace {

class QueryStream {
 public:
  QueryStream(const View& view, std::function<void()> poll)
      : job_(view.start()),
        schema_(job_->schema),
        queue_limit_bytes_(job_->resources.memory_bytes / 4),
        poll_(std::move(poll)),
        callers_stop_(view.options.stop.token, StopRelay{stop_}) {
    export_schema(schema_);
    job_->resources.stop.token = stop_.get_token();
  }
  QueryStream(const QueryStream&) = delete;
  QueryStream& operator=(const QueryStream&) = delete;
  ~QueryStream() {
    const Uncancellable uncancellable;
    stop_.request_stop();
    if (scanner_.joinable()) scanner_.join();
  }

  static ArrowArrayStream make(const View& view, std::function<void()> poll) {
    return {
        .get_schema =
            [](ArrowArrayStream* stream, ArrowSchema* out) {
              return of(stream).report([&] { *out = export_schema(of(stream).schema_).take(); });
            },
        .get_next =
            [](ArrowArrayStream* stream, ArrowArray* out) {
              return of(stream).report([&] { *out = of(stream).next(); });
            },
        .get_last_error = [](ArrowArrayStream* stream) { return of(stream).message_.c_str(); },
        .release =
            [](ArrowArrayStream* stream) {
              // The child of a fork has no scanner to join.
              if (!of(stream).is_forked()) std::default_delete<QueryStream>()(&of(stream));
              stream->release = nullptr;
            },
        .private_data = std::make_unique<QueryStream>(view, std::move(poll)).release()};
  }

 private:
  using Clock = std::chrono::steady_clock;
  static constexpr std::chrono::milliseconds kBetweenPolls{50};

  struct Ready {
    ArrowOwner<ArrowArray> batch;
    std::size_t bytes = 0;
  };
  struct StopRelay {
    std::stop_source to;
    void operator()() { to.request_stop(); }
  };

  static QueryStream& of(ArrowArrayStream* stream) {
    return *static_cast<QueryStream*>(stream->private_data);
  }
  bool is_forked() const { return getpid() != process_; }

  int report(FunctionRef<void()> call) {
    try {
      call();
      return 0;
    } catch (const std::exception& error) {
      message_ = error.what();
      return dynamic_cast<const InvalidArgument*>(&error) != nullptr ? EINVAL : EIO;
    }
  }

  ArrowArray next() {
    if (is_forked()) throw Forked("the stream was made before a fork(), and this is the child");
    const Uncancellable uncancellable;
    if (!scanner_.joinable()) scanner_ = std::thread([this] { scan(); });
    for (;;) {
      poll_if_due();
      std::unique_lock lock(mutex_);
      if (!changed_.wait_until(lock, next_poll_, [&] { return !queue_.empty() || has_ended_; })) {
        continue;
      }
      if (error_) std::rethrow_exception(error_);
      if (queue_.empty()) return {};
      Ready first = std::move(queue_.front());
      queue_.pop_front();
      queue_bytes_ -= first.bytes;
      if (is_half_empty()) changed_.notify_all();
      return first.batch.take();
    }
  }

  void poll_if_due() {
    if (poll_error_) std::rethrow_exception(poll_error_);
    if (Clock::now() < next_poll_) return;
    try {
      if (poll_) poll_();
    } catch (...) {
      poll_error_ = std::current_exception();
      stop_.request_stop();
      throw;
    }
    next_poll_ = Clock::now() + kBetweenPolls;
  }

  bool is_half_empty() const { return queue_bytes_ <= queue_limit_bytes_ / 2; }

  void scan() {
    const DefaultFloats floats;
    std::exception_ptr error;
    try {
      scan_rows(job_.value(), [&](unsigned /*thread*/, agents::Columns& rows) -> Delivery {
        auto ready = std::make_shared<Ready>();
        ready->bytes = agents::decoded_bytes(rows);
        ready->batch = export_rows(schema_, std::exchange(rows, {}));
        return [this, ready] { hand_over(std::move(*ready)); };
      });
    } catch (...) {
      error = std::current_exception();
    }
    job_.reset();  // A stream that has ended keeps no memory, and no dropped rows.
    const std::scoped_lock lock(mutex_);
    error_ = error;
    has_ended_ = true;
    changed_.notify_all();
  }

  void hand_over(Ready ready) {
    const Resources& resources = job_.value().resources;
    std::unique_lock lock(mutex_);
    queue_bytes_ += ready.bytes;
    queue_.push_back(std::move(ready));
    changed_.notify_all();
    const bool is_full = queue_bytes_ >= queue_limit_bytes_;
    if (is_full) changed_.wait(lock, stop_.get_token(), [&] { return is_half_empty(); });
    lock.unlock();
    if (is_full) resources.memory->expect(resources.memory_bytes);
    resources.stop.check();
  }

  const pid_t process_ = getpid();
  /// Only the scanner uses it, once that has started.
  std::optional<Job> job_;
  const Schema schema_;
  const std::size_t queue_limit_bytes_;
  const std::function<void()> poll_;
  Clock::time_point next_poll_ = Clock::now() + kBetweenPolls;
  std::exception_ptr poll_error_;
  std::stop_source stop_;
  std::stop_callback<StopRelay> callers_stop_;
  std::string message_;
  std::thread scanner_;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  std::deque<Ready> queue_;
  std::size_t queue_bytes_ = 0;
  bool has_ended_ = false;
  std::exception_ptr error_;
};

}  // namespace
}  // namespace frame

void export_arrow(const FrameView& rows, ArrowArrayStream* stream, std::function<void()> poll) {
  const DefaultFloats floats;
  if (stream == nullptr) throw InvalidArgument("export_arrow needs a stream to fill");
  *stream = frame::QueryStream::make(unwrap(rows), std::move(poll));
}

}  // namespace farheap
