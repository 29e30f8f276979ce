#include "format/tagged_codec.h"

namespace lomond::tagged {
namespace {

void check_wire_type(const protozero::pbf_reader& reader, protozero::pbf_wire_type expected) {
  if (reader.wire_type() != expected) {
    throw Error("malformed record: tag {} has wire type {}; expected {}", reader.tag(),
                static_cast<int>(reader.wire_type()), static_cast<int>(expected));
  }
}

}  // namespace

std::uint64_t read_unsigned(protozero::pbf_reader& reader, std::uint64_t maximum) {
  check_wire_type(reader, protozero::pbf_wire_type::varint);
  const std::uint64_t value = reader.get_uint64();
  if (value > maximum) throw Error("malformed record: tag {} has value {}, above {}", reader.tag(), value, maximum);
  return value;
}

std::int64_t read_signed(protozero::pbf_reader& reader) {
  check_wire_type(reader, protozero::pbf_wire_type::varint);
  return reader.get_sint64();
}

double read_double(protozero::pbf_reader& reader) {
  check_wire_type(reader, protozero::pbf_wire_type::fixed64);
  return reader.get_double();
}

protozero::data_view read_view(protozero::pbf_reader& reader) {
  check_wire_type(reader, protozero::pbf_wire_type::length_delimited);
  return reader.get_view();
}

Symbol read_symbol(protozero::pbf_reader& reader) {
  const protozero::data_view view = read_view(reader);
  if (view.size() != sizeof(Symbol)) {
    throw Error("malformed record: the symbol at tag {} has {} bytes", reader.tag(), view.size());
  }
  return Symbol(std::string_view(view.data(), view.size()));
}

void throw_unknown_tag(std::uint32_t tag) {
  throw Error("a record has the unknown tag {}; read it with the release of lomond that wrote it", tag);
}

}  // namespace lomond::tagged
