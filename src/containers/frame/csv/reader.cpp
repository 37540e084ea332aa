// Loads CSV. If every type is known, rows are converted as they are read. Otherwise they first go,
// as text, into a temporary frame, so that the last row has as much say in the types as the first
// and the input is read only once.
#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <fstream>
#include <system_error>

#include "containers/frame/appender.hpp"
#include "containers/frame/csv/header.hpp"
#include "containers/frame/csv/inference.hpp"
#include "containers/frame/row_scan.hpp"

namespace farheap {
namespace frame {
namespace {

using agents::Columns;

/// The share of the work that reading is, when converting follows.
constexpr double kReadingShare = 0.8;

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
  Loader(DataFrame& frame, std::istream& input, std::uint64_t total_bytes,
         const CsvReadOptions& options)
      : frame_(frame),
        options_(options),
        total_bytes_(total_bytes),
        records_(input, options),
        cells_(options, records_.delimiter()),
        columns_(read_header(records_, cells_, options, frame.schema())) {}

  CsvSummary run() {
    const bool typed = std::ranges::all_of(columns_, [](auto& c) { return c.type.has_value(); });
    typed&& cells_.only_decimal_mark() != 0 ? load_directly() : load_through_text();
    return summary_;
  }

 private:
  void load_directly() {
    decimal_ = cells_.only_decimal_mark();
    for (const CsvColumn& column : columns_) schema_.push_back({column.name, *column.type});
    Appender out(frame_.space(), schema_);
    read_texts(1, [&](const Columns& texts) { out.add(convert(texts)); });
    report(1);
    out.commit();
  }

  void load_through_text() {
    Inference inference(columns_.size());
    Job staged = frame_.internal().start();
    staged.resources.placement = Placement::kLocal;
    GroupWriter writer(frame_.space().make_temporary(), text_types(), {});
    read_texts(kReadingShare, [&](const Columns& texts) {
      observe(texts, inference);
      writer.add(agents::borrow(texts));
    });
    writer.put(writer.finish());

    for (std::size_t i = 0; const auto& [name, type] : columns_) {
      schema_.push_back({name, type ? *type : inference.type_of(i, name)});
      ++i;
    }
    decimal_ = cells_.only_decimal_mark();
    if (decimal_ == 0) decimal_ = inference.decimal_mark(schema_, records_.delimiter());
    Schema text_schema;
    for (const ColumnType type : text_types()) text_schema.push_back({"", type});
    convert_all(plain_job({writer.space(), text_schema, {}, writer.stored()}, staged.resources));
  }

  void convert_all(const Job& texts) {
    Appender out(frame_.space(), schema_);
    std::vector<agents::GroupEncoder> encoders(texts.resources.threads);
    std::uint64_t converted = 0;
    scan_rows(texts, [&](unsigned thread, const Columns& batch) -> Delivery {
      try {
        return [&, rows = agents::row_count(batch),
                packed = pack_rows(convert(batch), encoders[thread])]() mutable {
          out.add(std::move(packed));
          converted += rows;
          report(kReadingShare + (1 - kReadingShare) * converted / (summary_.rows + 1));
        };
      } catch (const InvalidArgument&) {
        // Thrown in its turn, so that the error names the first bad line.
        return [error = std::current_exception()] { std::rethrow_exception(error); };
      }
    });
    report(1);
    out.commit();
  }

  /// A string column for each of the file's, and then the line numbers.
  agents::Types text_types() const {
    agents::Types types(columns_.size(), ColumnType::kString);
    types.push_back(ColumnType::kInt64);
    return types;
  }

  void read_texts(double share, FunctionRef<void(const Columns&)> take) {
    Columns texts = agents::empty_columns(text_types());
    std::uint64_t taken_bytes = records_.bytes_read();
    for (Record record; records_.next(record);) {
      if (records_.bytes_read() != taken_bytes) {
        take(texts);
        agents::clear_rows(texts);
        if (total_bytes_ > 0) fraction_ = share * std::min(1.0, 1.0 * taken_bytes / total_bytes_);
        report(fraction_);
        taken_bytes = records_.bytes_read();
      }
      add_record(record, texts);
    }
    take(texts);
  }

  void add_record(const Record& record, Columns& texts) {
    const bool fits = record.size() == columns_.size();
    const bool only_spaces = !fits && record.size() == 1 &&
                             record.text(0).find_first_not_of(" \t") == std::string_view::npos;
    if (only_spaces || (is_empty_row(record) && !(fits && options_.keep_empty_rows))) {
      ++summary_.empty_rows;
      return;
    }
    if (!fits) {
      throw_at_line(record.line,
                    fmt::format("the row has {} cells, but the header has {}; check the quotes, "
                                "and the options `delimiter` and `skip_lines`",
                                record.size(), columns_.size()));
    }
    for (std::size_t i = 0; i < record.size(); ++i) {
      record.is_null(i) ? texts[i].push_null() : texts[i].push_text(record.text(i));
    }
    texts.back().push_int(static_cast<std::int64_t>(record.line));
    ++summary_.rows;
  }

  void observe(const Columns& texts, Inference& inference) const {
    const std::vector<std::int64_t>& lines = texts.back().ints;
    for (std::size_t i = 0; i < columns_.size(); ++i) {
      if (columns_[i].type.value_or(ColumnType::kFloat64) != ColumnType::kFloat64) continue;
      for (std::size_t row = 0; row < lines.size(); ++row) {
        const std::string_view text = texts[i].text(row);
        inference.observe(i, cells_.classify(text), lines[row], text);
      }
    }
  }

  Columns convert(const Columns& texts) const {
    Columns rows = agents::empty_columns(agents::types_of(schema_));
    for (std::size_t row = 0; row < agents::row_count(texts); ++row) {
      for (std::size_t i = 0; i < rows.size(); ++i) {
        if (texts[i].is_null(row)) {
          rows[i].push_null();
        } else if (!cells_.push(texts[i].text(row), decimal_, rows[i])) {
          throw_at_line(texts.back().ints[row],
                        fmt::format("{:?} does not fit the column {:?}, whose type is {}",
                                    texts[i].text(row).substr(0, 60), schema_[i].name,
                                    type_name(schema_[i].type)));
        }
      }
    }
    return rows;
  }

  void report(double fraction) const {
    if (options_.on_progress)
      options_.on_progress({records_.bytes_read(), summary_.rows, fraction});
  }

  DataFrame& frame_;
  const CsvReadOptions& options_;
  const std::uint64_t total_bytes_;
  Records records_;
  const CellParser cells_;
  const std::vector<CsvColumn> columns_;
  Schema schema_;
  char decimal_ = 0;
  double fraction_ = 0;
  CsvSummary summary_;
};

}  // namespace
}  // namespace frame

CsvSummary read_csv(DataFrame& frame, std::istream& input, const CsvReadOptions& options) {
  frame::check_options(options);
  return frame::Loader(frame, input, 0, options).run();
}

CsvSummary read_csv(DataFrame& frame, const std::filesystem::path& file,
                    const CsvReadOptions& options) {
  frame::check_options(options);
  std::error_code no_size;
  const std::uintmax_t bytes = std::filesystem::file_size(file, no_size);
  std::ifstream input(file, std::ios::binary);
  if (!input || no_size == std::errc::is_a_directory) {
    const std::error_code cause = input ? no_size : std::error_code(errno, std::generic_category());
    throw InvalidArgument(fmt::format("cannot read {:?}: {}", file.string(), cause.message()));
  }
  try {
    return frame::Loader(frame, input, no_size ? 0 : bytes, options).run();
  } catch (const InvalidArgument& fault) {
    throw InvalidArgument(fmt::format("{}: {}", file.string(), fault.what()));
  }
}

}  // namespace farheap
