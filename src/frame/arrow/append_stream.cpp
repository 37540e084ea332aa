// Appends an Arrow stream. The caller's thread reads batches and cuts them into slices, which the
// query's threads convert and encode, so a batch of any size takes little memory.
#include <fmt/format.h>

#include <algorithm>
#include <memory>
#include <utility>
#include <vector>

#include "agents/logical_types.hpp"
#include "farheap/arrow.hpp"
#include "farheap/errors.hpp"
#include "frame/arrow/arrow_owner.hpp"
#include "frame/arrow/import.hpp"
#include "frame/query/appender.hpp"
#include "frame/query/parallel.hpp"

namespace farheap {
namespace frame {
namespace {

/// A thread holds a slice, and the groups of two more.
constexpr std::size_t kSlicesInAThread = 4;
constexpr std::size_t kMostSliceBytes = std::size_t{4} << 20;
constexpr std::int64_t kSampledRows = 32;

class StreamSlicer {
 public:
  struct Rows {
    std::shared_ptr<ArrowOwner<ArrowArray>> batch;
    std::int64_t first = 0;
    std::int64_t count = 0;
  };

  explicit StreamSlicer(ArrowArrayStream& stream) : stream_(std::exchange(stream, {})) {
    check(stream_.get()->get_schema(stream_.get(), schema_.get()));
  }

  const ArrowSchema& schema() { return *schema_.get(); }
  std::uint64_t rows() const { return rows_; }

  /// Rows that take about this much when imported. There are none at the end.
  Rows next(std::size_t bytes) {
    while (!batch_ || row_ == batch_->get()->length) {
      batch_ = std::make_shared<ArrowOwner<ArrowArray>>();
      row_ = 0;
      check(stream_.get()->get_next(stream_.get(), batch_->get()));
      if (!batch_->is_live()) return {};
    }
    const std::int64_t left = batch_->get()->length - row_;
    const auto fitting = static_cast<std::int64_t>(bytes / row_bytes(left)) + 1;
    // Equal slices leave no short one at the batch's end.
    const std::int64_t count = left / ((left + fitting - 1) / fitting);
    rows_ += static_cast<std::uint64_t>(count);
    return {batch_, std::exchange(row_, row_ + count), count};
  }

 private:
  std::size_t row_bytes(std::int64_t left) {
    const Batch sample = import_rows(schema(), *batch_->get(), row_, std::min(left, kSampledRows));
    return agents::decoded_bytes(sample.columns) / sample.size() + 1;
  }

  void check(int status) {
    if (status == 0) return;
    const char* message = stream_.get()->get_last_error(stream_.get());
    throw InvalidArgument(
        fmt::format("the Arrow stream failed, so nothing was appended: {}",
                    message != nullptr ? message : fmt::format("error {}", status)));
  }

  ArrowOwner<ArrowArrayStream> stream_;
  ArrowOwner<ArrowSchema> schema_;
  std::shared_ptr<ArrowOwner<ArrowArray>> batch_;
  std::int64_t row_ = 0;
  std::uint64_t rows_ = 0;
};

}  // namespace
}  // namespace frame

std::uint64_t append_arrow(DataFrame& frame, ArrowArrayStream* stream,
                           const QueryOptions& options) {
  if (stream == nullptr || stream->release == nullptr) {
    throw InvalidArgument("the Arrow stream is null or was released");
  }
  frame::StreamSlicer slicer(*stream);
  const ArrowSchema& arrow_schema = slicer.schema();
  const Schema given = frame::import_schema(arrow_schema);
  const frame::Job job = unwrap(frame.with_options(options)).start();
  const Schema& schema = agents::can_convert(given, job.schema) ? job.schema : given;
  const frame::Resources& resources = job.resources;
  const std::size_t slice_bytes =
      std::min(resources.thread_bytes() / frame::kSlicesInAThread, frame::kMostSliceBytes);

  frame::Appender out(frame.space(), schema, resources);
  std::vector<agents::GroupEncoder> encoders(resources.threads);
  std::size_t slices = 0;
  frame::run_stream(resources.threads, [&]() -> frame::WorkItem {
    resources.stop.check();
    frame::StreamSlicer::Rows rows = slicer.next(slice_bytes);
    if (rows.count == 0) return nullptr;
    slices = std::min<std::size_t>(slices + 1, resources.threads);
    resources.memory->expect(slices * slice_bytes * frame::kSlicesInAThread);
    return [&, rows = std::move(rows)](unsigned thread) -> frame::Delivery {
      Batch batch = frame::import_rows(arrow_schema, *rows.batch->get(), rows.first, rows.count);
      agents::convert(batch, schema);
      return [&out, packed = frame::pack_rows(batch.columns, encoders[thread])]() mutable {
        out.add(std::move(packed));
      };
    };
  });
  out.commit();
  return slicer.rows();
}

}  // namespace farheap
