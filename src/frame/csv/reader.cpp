// Loads CSV. The caller's thread cuts the text into blocks, and all of the query's threads parse
// them.
//
// Every row has a say in the types, but the first block nearly always gives the same answer. So
// rows are converted on that guess while their cells are tallied. If the tally ends in another
// answer, those rows are dropped and the text is read again.
#include <fmt/format.h>

#include <algorithm>
#include <atomic>
#include <cerrno>
#include <deque>
#include <fstream>
#include <system_error>
#include <utility>

#include "base/default_floats.hpp"
#include "base/uncancellable.hpp"
#include "frame/csv/block_parser.hpp"
#include "frame/csv/csv_source.hpp"
#include "frame/query/appender.hpp"
#include "frame/query/parallel.hpp"

namespace farheap {
namespace frame {
namespace {

constexpr std::size_t kMaxBlockBytes = std::size_t{1} << 20;
/// A thread holds two blocks and what they encode to, and the rows of one at 9 bytes a cell.
constexpr std::size_t kMemoryABlockByte = 12;
/// A long row is held as text, which grows by doubling, as a cell, and as a row group.
constexpr std::size_t kMemoryALongRowByte = 4;
/// The largest row there can be, if it is all quotes.
constexpr std::size_t kMaxRecordBytes = 2 * kMaxObjectBytes;

void check_options(const CsvReadOptions& options) {
  if (std::string_view("\"\r\n").find(options.delimiter) != std::string_view::npos) {
    throw InvalidArgument("the option `delimiter` cannot be a quote or the end of a line");
  }
  if (options.decimal != 0 && ((options.decimal != '.' && options.decimal != ',') ||
                               options.decimal == options.thousands)) {
    throw InvalidArgument("the option `decimal` must be '.' or ',', and differ from `thousands`");
  }
}

class Loader {
 public:
  Loader(DataFrame& frame, std::istream& input, std::optional<std::uint64_t> file_bytes,
         const CsvReadOptions& options)
      : frame_(frame),
        options_(options),
        resources_(unwrap(frame).start().resources),
        source_(input, file_bytes, frame.space()),
        blocks_(open_blocks()),
        cells_(options),
        columns_(read_header(*blocks_, first_, cells_, options, frame.schema())),
        threads_(resources_.threads) {}

  CsvSummary run() {
    BlockParser sample = make_parser();
    const std::optional<CsvFormat> guess = guess_format(sample);
    const bool typed = std::ranges::all_of(columns_, [](auto& c) { return c.type.has_value(); });
    const bool settled = guess && !leaves_date_order_open(*guess, sample.tallies());
    if (typed && settled && source_.keeps_copy() && blocks_->delimiter() == ',') {
      // To spare the pool, the first rows settle the format, and a later one that differs fails.
      source_.keep_no_copy();
      convert(*guess);
      check_null_words(*guess);
    } else if (const CsvFormat format = survey(guess); !out_) {
      source_.rewind();
      blocks_ = open_blocks();
      read_header(*blocks_, first_ = {}, cells_, options_, schema_of(format));
      convert(format);
    }
    if (!options_.keep_empty_rows.has_value()) check_empty_rows();
    progress_.fraction = 1;
    if (options_.on_progress) options_.on_progress(progress_);
    out_->commit();
    return {total_.rows, total_.skipped_lines, std::move(notes_)};
  }

 private:
  struct Thread {
    BlockParser parser;
    agents::GroupEncoder encoder;
  };
  struct Parsed {
    BlockSummary summary;
    std::optional<PackedRows> rows;
  };

  std::unique_ptr<Blocks> open_blocks() {
    return std::make_unique<Blocks>(
        std::bind_front(&CsvSource::read, &source_), options_,
        std::min(frame_.space().local_budget_bytes() / 8, kMaxRecordBytes));
  }
  BlockParser make_parser() const { return {options_, blocks_->delimiter(), cells_, columns_}; }

  Schema schema_of(const CsvFormat& format) const {
    Schema schema(columns_.size());
    for (std::size_t i = 0; i < columns_.size(); ++i) {
      schema[columns_[i].place] = {columns_[i].name, type_of(format[i])};
    }
    return schema;
  }

  std::optional<CsvFormat> guess_format(BlockParser& parser) const {
    try {
      Block sample = first_;
      const CsvFormat* none = nullptr;
      parser.survey(sample, none);
      std::vector<std::string> notes;
      return infer_format(columns_, parser.tallies(), options_, blocks_->delimiter(), notes);
    } catch (const InvalidArgument&) {
      return std::nullopt;  // The whole file may settle it, or will give the error again.
    }
  }

  static bool leaves_date_order_open(const CsvFormat& guess, std::span<const Tally> tallies) {
    for (std::size_t i = 0; i < guess.size(); ++i) {
      if (guess[i] != Reading::kTime) continue;
      if (tallies[i].allows(Reading::kBlank) || !tallies[i].allows(Reading::kNeedsNoOrder))
        return true;
    }
    return false;
  }
  void check_null_words(const CsvFormat& format) const {
    const std::vector<Tally> tallies = merged_tallies();
    for (std::size_t i = 0; i < format.size(); ++i) {
      if (format[i] == Reading::kText) check_null_words_are_text(columns_[i], tallies[i], options_);
    }
  }
  std::vector<Tally> merged_tallies() const {
    std::vector<Tally> tallies(columns_.size());
    for (const std::unique_ptr<Thread>& thread : threads_) {
      for (std::size_t i = 0; thread && i < tallies.size(); ++i) {
        tallies[i].merge(thread->parser.tallies()[i]);
      }
    }
    return tallies;
  }

  void start_output(const CsvFormat& format) {
    out_ = std::make_unique<Appender>(frame_.space(), schema_of(format));
  }

  /// Gives the file's format. If the guess was right, it leaves the rows in `out_`.
  CsvFormat survey(const std::optional<CsvFormat>& guess) {
    if (guess) start_output(*guess);
    std::atomic<bool> refuted = !guess;
    parse_all([&](Thread& thread, Block& block) {
      const CsvFormat* tried = refuted ? nullptr : &*guess;
      Parsed parsed{thread.parser.survey(block, tried)};
      if (tried == nullptr) refuted = true;
      if (tried != nullptr) parsed.rows = pack_rows(thread.parser.rows(), thread.encoder);
      return parsed;
    });
    CsvFormat format =
        infer_format(columns_, merged_tallies(), options_, blocks_->delimiter(), notes_);
    if (format != guess) out_.reset();
    return format;
  }

  void convert(const CsvFormat& format) {
    start_output(format);
    parse_all([&](Thread& thread, Block& block) {
      return Parsed{thread.parser.convert(block, format),
                    pack_rows(thread.parser.rows(), thread.encoder)};
    });
  }

  void parse_all(FunctionRef<Parsed(Thread&, Block&)> parse) {
    const std::size_t block_bytes =
        std::clamp(resources_.thread_bytes() / kMemoryABlockByte, kMaxChunkBytes, kMaxBlockBytes);
    total_ = {};
    done_bytes_ = 0;
    // Blocks go round, so that their buffers stay warm.
    std::deque<Block> ring(std::size_t{resources_.threads} * 2);
    std::swap(ring.front(), first_);
    std::size_t count = 0;
    const auto next_block = [&]() -> Block* {
      Block& block = ring[count % ring.size()];
      // They start small, so that a small file is shared out too.
      const std::size_t bytes = std::min<std::uint64_t>(block_bytes, source_.position() / 2);
      if (count++ > 0 && !blocks_->next(std::max(bytes, kMaxChunkBytes), block)) return nullptr;
      resources_.memory->expect(
          std::min<std::uint64_t>(source_.position(), block_bytes * resources_.threads) *
          kMemoryABlockByte);
      return &block;
    };
    // A block with a row too long for one thread's memory is parsed alone, and then let go.
    const std::size_t long_bytes = std::max(resources_.thread_bytes() / 6, 4 * kMaxChunkBytes);
    for (Block* block = nullptr;;) {
      run_stream(resources_.threads, [&]() -> WorkItem {
        block = next_block();
        return block != nullptr && block->text.size() <= long_bytes ? work_on(*block, parse)
                                                                    : nullptr;
      });
      if (block == nullptr) return;
      resources_.memory->allow_long_rows(block->text.size() * kMemoryALongRowByte);
      resources_.memory->expect(block->text.size() * kMemoryALongRowByte);
      const Delivery delivery = work_on(*block, parse)(0);
      std::string().swap(block->text);
      delivery();
    }
  }

  WorkItem work_on(Block& block, FunctionRef<Parsed(Thread&, Block&)> parse) {
    return [this, &block, parse, end = source_.position()](unsigned index) -> Delivery {
      std::unique_ptr<Thread>& thread = threads_[index];
      if (!thread) thread = std::make_unique<Thread>(Thread{make_parser()});
      try {
        return [this, end, parsed = parse(*thread, block)]() mutable { deliver(parsed, end); };
      } catch (const InvalidArgument&) {
        // Thrown in its turn, so that the error names the first bad line.
        return [error = std::current_exception()] { std::rethrow_exception(error); };
      }
    };
  }

  void count_block(const BlockSummary& block) {
    total_.rows += block.rows;
    total_.skipped_lines += block.skipped_lines;
    if (total_.first_empty_line == 0) total_.first_empty_line = block.first_empty_line;
    if (block.rows > 0) total_.final_empty_line = block.final_empty_line;
  }

  void check_empty_rows() {
    if (total_.final_empty_line != 0) {
      throw_at_line(total_.final_empty_line,
                    "the last row is empty; set the option `keep_empty_rows`, to true if such rows "
                    "are nulls, or to false if they are padding");
    }
    if (total_.first_empty_line == 0) return;
    notes_.push_back(fmt::format(
        "line {}: this empty row is a row of nulls; to skip such rows, see `keep_empty_rows`",
        total_.first_empty_line));
  }

  void deliver(Parsed& parsed, std::uint64_t end) {
    if (!parsed.rows) out_.reset();
    count_block(parsed.summary);
    if (out_) out_->add(std::move(*parsed.rows));
    if (const std::uint64_t total = source_.total_bytes(); end <= total) {
      // What is left of the bar is spread over the work now known to be left, so it never falls.
      const auto left = static_cast<double>((out_ ? 1 : 2) * total - done_bytes_ + 1);
      progress_.fraction +=
          (1 - progress_.fraction) * static_cast<double>(end - done_bytes_) / left;
    }
    done_bytes_ = end;
    progress_.bytes = std::max(progress_.bytes, end);
    progress_.rows = std::max(progress_.rows, total_.rows);
    if (options_.on_progress) options_.on_progress(progress_);
  }

  DataFrame& frame_;
  const CsvReadOptions& options_;
  const Resources resources_;
  CsvSource source_;
  std::unique_ptr<Blocks> blocks_;
  const CellParser cells_;
  Block first_;
  const std::vector<CsvColumn> columns_;
  std::vector<std::unique_ptr<Thread>> threads_;

  std::unique_ptr<Appender> out_;
  BlockSummary total_;
  std::vector<std::string> notes_;
  std::uint64_t done_bytes_ = 0;
  CsvProgress progress_;
};

}  // namespace
}  // namespace frame

CsvSummary read_csv(DataFrame& frame, std::istream& input, const CsvReadOptions& options) {
  const DefaultFloats floats;
  const Uncancellable uncancellable;
  frame::check_options(options);
  return frame::Loader(frame, input, std::nullopt, options).run();
}

CsvSummary read_csv(DataFrame& frame, const std::filesystem::path& file,
                    const CsvReadOptions& options) {
  const DefaultFloats floats;
  const Uncancellable uncancellable;
  frame::check_options(options);
  std::error_code no_size;
  const std::uintmax_t bytes = std::filesystem::file_size(file, no_size);
  std::ifstream input;
  input.imbue(std::locale::classic());
  input.open(file, std::ios::binary);
  if (!input || no_size == std::errc::is_a_directory) {
    const std::error_code cause = input ? no_size : std::error_code(errno, std::generic_category());
    throw InvalidArgument(fmt::format("cannot read {:?}: {}", file.string(), cause.message()));
  }
  try {
    return frame::Loader(frame, input, no_size ? std::nullopt : std::optional(bytes), options)
        .run();
  } catch (const InvalidArgument& fault) {
    throw InvalidArgument(fmt::format("{}: {}", file.string(), fault.what()));
  }
}

}  // namespace farheap
