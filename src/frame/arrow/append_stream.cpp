// Appends an Arrow stream. The caller's thread reads batches and cuts them into slices, which the
// query's threads convert and encode, so a batch of any size takes little memory.
//
// A batch has been copied and released before the next is asked for. So only one is held, and its
// producer may use its buffers again.
#include "frame/arrow/append_stream.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <functional>
#include <memory>
#include <mutex>
#include <string_view>
#include <utility>
#include <vector>

#include "agents/columns.hpp"
#include "agents/logical_types.hpp"
#include "base/default_floats.hpp"
#include "farheap/errors.hpp"
#include "frame/arrow/arrow_owner.hpp"
#include "frame/arrow/export.hpp"
#include "frame/query/appender.hpp"
#include "frame/query/parallel.hpp"

namespace farheap {
namespace frame {
namespace {

/// A thread holds a slice, and the groups of two more.
constexpr std::size_t kSlicesInAThread = 4;
constexpr std::size_t kMostSliceBytes = std::size_t{4} << 20;

/// Some rows of a batch. The first thread that needs them copies them.
class StreamSlice {
 public:
  StreamSlice(std::function<Batch()> copy, std::size_t bytes)
      : copy_(std::move(copy)), bytes_(bytes) {}
  explicit StreamSlice(CopiedBatch copied)
      : has_left_(true), rows_(std::move(copied.rows)), bytes_(copied.bytes) {}

  std::size_t bytes() const { return bytes_; }
  /// The batch is not read once this has returned.
  void leave_batch() {
    const std::scoped_lock lock(mutex_);
    if (has_left_) return;
    rows_ = copy_();
    has_left_ = true;
  }
  bool has_left_batch() const { return has_left_; }
  Batch take() {
    leave_batch();
    return std::move(rows_);
  }

 private:
  std::mutex mutex_;
  const std::function<Batch()> copy_;
  std::atomic<bool> has_left_{false};
  Batch rows_;
  const std::size_t bytes_;
};

class StreamSource final : public BatchSource {
 public:
  explicit StreamSource(ArrowArrayStream& stream) : stream_(std::exchange(stream, {})) {
    check(stream_.get()->get_schema(stream_.get(), schema_.get()));
  }

  const ArrowSchema& schema() override { return *schema_.get(); }
  Next next(std::size_t /*slice_bytes*/) override {
    ArrowOwner<ArrowArray> batch;
    check(stream_.get()->get_next(stream_.get(), batch.get()));
    return batch;
  }

 private:
  void check(int status) {
    if (status == 0) return;
    const char* message = stream_.get()->get_last_error(stream_.get());
    throw InvalidArgument(
        fmt::format("the Arrow stream failed, so nothing was appended: {}",
                    message != nullptr ? message : fmt::format("error {}", status)));
  }

  ArrowOwner<ArrowArrayStream> stream_;
  ArrowOwner<ArrowSchema> schema_;
};

class StreamSlicer {
 public:
  StreamSlicer(BatchSource& source, Nans nans)
      : source_(source), schema_(source.schema()), nans_(nans) {}

  const ArrowSchema& schema() const { return schema_; }
  std::uint64_t rows() const { return rows_; }

  /// One row, or rows that take about this much when imported. Null at the end.
  std::shared_ptr<StreamSlice> next(std::size_t bytes) {
    while (!batch_.is_live() || row_ == batch_.get()->length) {
      release_batch();
      BatchSource::Next given = source_.next(bytes);
      if (auto* copied = std::get_if<CopiedBatch>(&given)) {
        rows_ += copied->rows.size();
        return std::make_shared<StreamSlice>(std::move(*copied));
      }
      batch_ = std::get<ArrowOwner<ArrowArray>>(std::move(given));
      if (!batch_.is_live()) return nullptr;
    }
    const std::int64_t left = batch_.get()->length - row_;
    std::int64_t count = 0;
    std::size_t size = 0;
    // The last rows only give a first guess, since the next may be far longer.
    do {
      const auto fitting = static_cast<std::int64_t>(bytes / row_bytes_) + 1;
      // Equal slices leave no short one at the batch's end.
      count = left / ((left + fitting - 1) / fitting);
      size = imported_bytes(schema(), *batch_.get(), row_, count);
      row_bytes_ = (size / static_cast<std::size_t>(count)) + 1;
    } while (count > 1 && size - row_bytes_ > bytes + (bytes / 4));

    auto slice = std::make_shared<StreamSlice>(
        [this, first = row_, count] {
          return import_rows(schema(), *batch_.get(), first, count, nans_);
        },
        size);
    std::erase_if(slices_, [](const auto& earlier) { return earlier->has_left_batch(); });
    slices_.push_back(slice);
    row_ += count;
    rows_ += static_cast<std::uint64_t>(count);
    return slice;
  }

 private:
  void release_batch() {
    // The other threads take slices from the front.
    for (; !slices_.empty(); slices_.pop_back()) slices_.back()->leave_batch();
    batch_ = {};
    row_ = 0;
  }

  BatchSource& source_;
  const ArrowSchema& schema_;
  const Nans nans_;
  ArrowOwner<ArrowArray> batch_;
  std::vector<std::shared_ptr<StreamSlice>> slices_;
  std::size_t row_bytes_ = agents::kCellBytes;
  std::int64_t row_ = 0;
  std::uint64_t rows_ = 0;
};

bool has_null_type(const ArrowSchema& schema, std::size_t column) {
  return std::string_view(schema.children[column]->format) == "n";
}

/// The frame's columns if the stream's can become those, and else the stream's.
Schema schema_to_store(const ArrowSchema& stream, const Schema& frame) {
  Schema given = import_schema(stream);
  for (std::size_t i = 0; i < std::min(given.size(), frame.size()); ++i) {
    if (has_null_type(stream, i) && given[i].name == frame[i].name) given[i] = frame[i];
  }
  return agents::can_convert(given, frame) ? frame : given;
}

void fit_to(const Schema& schema, const ArrowSchema& stream, Batch& batch) {
  const std::size_t rows = batch.size();
  for (std::size_t i = 0; i < schema.size(); ++i) {
    Column& column = batch.columns[i];
    if (has_null_type(stream, i)) {
      batch.schema[i] = schema[i];
      for (column = {.type = schema[i].type}; column.size() < rows;) column.push_null();
    } else if (batch.schema[i].logical == LogicalType::binary() && is_bad_text(schema[i], column)) {
      throw InvalidArgument(fmt::format(
          "the column {:?} holds text, and was given bytes that are not UTF-8; decode them first",
          schema[i].name));
    }
  }
  agents::convert(batch, schema);
}

}  // namespace

std::uint64_t append_stream(DataFrame& frame, ArrowArrayStream* stream, const QueryOptions& options,
                            Nans nans) {
  const DefaultFloats floats;
  if (stream == nullptr || stream->release == nullptr) {
    throw InvalidArgument("the Arrow stream is null or was released");
  }
  StreamSource source(*stream);
  return append_batches(frame, source, options, nans);
}

std::uint64_t append_batches(DataFrame& frame, BatchSource& source, const QueryOptions& options,
                             Nans nans) {
  const DefaultFloats floats;
  StreamSlicer slicer(source, nans);
  const Job job = unwrap(frame.with_options(options)).start();
  const Schema schema = schema_to_store(slicer.schema(), job.schema);
  const Resources& resources = job.resources;
  const std::size_t slice_bytes =
      std::min(resources.thread_bytes() / kSlicesInAThread, kMostSliceBytes) + 1;

  Appender out(frame.space(), schema, resources);
  std::vector<agents::GroupEncoder> encoders(resources.threads);
  std::size_t slices = 0;
  std::size_t turns_to_skip = 0;
  run_stream(resources.threads, [&]() -> WorkItem {
    resources.stop.check();
    if (turns_to_skip > 0) {
      --turns_to_skip;
      return [](unsigned /*thread*/) { return Delivery(); };
    }
    std::shared_ptr<StreamSlice> slice = slicer.next(slice_bytes);
    if (!slice) return nullptr;
    slices = std::min<std::size_t>(slices + 1, resources.threads);
    resources.memory->expect(slices * slice_bytes * kSlicesInAThread);
    // A row that outgrows a slice takes the places of several in the line.
    if (slice->bytes() >= 2 * slice_bytes) {
      turns_to_skip =
          std::min<std::size_t>(slice->bytes() / slice_bytes, 2 * resources.threads) - 1;
    }
    return [&, slice = std::move(slice)](unsigned thread) -> Delivery {
      Batch batch = slice->take();
      fit_to(schema, slicer.schema(), batch);
      return [&out, packed = pack_rows(batch.columns, encoders[thread])]() mutable {
        out.add(std::move(packed));
      };
    };
  });
  out.commit();
  return slicer.rows();
}

}  // namespace frame

std::uint64_t append_arrow(DataFrame& frame, ArrowArrayStream* stream,
                           const QueryOptions& options) {
  return frame::append_stream(frame, stream, options, frame::Nans::kAsNull);
}

}  // namespace farheap
