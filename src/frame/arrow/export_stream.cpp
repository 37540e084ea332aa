// A query as an Arrow stream. A scan pushes its rows and a receiver pulls them, so the scan runs on
// a thread of its own, and hands over one batch at a time.
#include <unistd.h>

#include <cerrno>
#include <condition_variable>
#include <exception>
#include <memory>
#include <mutex>
#include <optional>
#include <stop_token>
#include <string>
#include <thread>
#include <utility>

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
  explicit QueryStream(const View& view)
      : job_(view.start()),
        schema_(job_->schema),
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

  static ArrowArrayStream make(const View& view) {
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
        .private_data = std::make_unique<QueryStream>(view).release()};
  }

 private:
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
    std::unique_lock lock(mutex_);
    changed_.wait(lock, [&] { return ready_.is_live() || has_ended_; });
    if (error_) std::rethrow_exception(error_);
    changed_.notify_all();
    return ready_.take();
  }

  void scan() {
    std::exception_ptr error;
    try {
      scan_rows(job_.value(), [&](unsigned /*thread*/, agents::Columns& rows) -> Delivery {
        auto batch =
            std::make_shared<ArrowOwner<ArrowArray>>(export_rows(schema_, std::exchange(rows, {})));
        return [this, batch] { hand_over(std::move(*batch)); };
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

  void hand_over(ArrowOwner<ArrowArray> batch) {
    std::unique_lock lock(mutex_);
    changed_.wait(lock, stop_.get_token(), [&] { return !ready_.is_live(); });
    job_.value().resources.stop.check();
    ready_ = std::move(batch);
    changed_.notify_all();
  }

  const pid_t process_ = getpid();
  /// Only the scanner uses it, once that has started.
  std::optional<Job> job_;
  const Schema schema_;
  std::stop_source stop_;
  std::stop_callback<StopRelay> callers_stop_;
  std::string message_;
  std::thread scanner_;

  std::mutex mutex_;
  std::condition_variable_any changed_;
  ArrowOwner<ArrowArray> ready_;
  bool has_ended_ = false;
  std::exception_ptr error_;
};

}  // namespace
}  // namespace frame

void export_arrow(const FrameView& rows, ArrowArrayStream* stream) {
  if (stream == nullptr) throw InvalidArgument("export_arrow needs a stream to fill");
  *stream = frame::QueryStream::make(unwrap(rows));
}

}  // namespace farheap
