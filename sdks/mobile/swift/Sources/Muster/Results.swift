import Foundation
import MusterCore

/// The name and the arguments of a query or a mutation.
public struct Call: Hashable, Sendable {
    public let name: String
    public let arguments: [String: CoreValue]

    public init(_ name: String, _ arguments: [String: CoreValue] = [:]) {
        (self.name, self.arguments) = (name, arguments)
    }
}

/// It is `Hashable`, so it can be the `id` of SwiftUI's `task`.
public protocol Query: Hashable, Sendable {
    associatedtype Row: QueryRow
    var call: Call { get }
}

public protocol Mutation: Hashable, Sendable {
    var call: Call { get }
}

public protocol QueryRow: Hashable, Sendable {
    init(sourceRow: Row)
    var sourceRow: Row { get }
}

public struct Row: Hashable, Sendable {
    /// It identifies a row from one result to the next.
    public let key: Data
    public let isPending: Bool
    /// This pending row may belong at another index, or beyond the LIMIT.
    public let hasUnknownRank: Bool
    /// The columns whose values the device has predicted, as it does for `now()`.
    public let predictedColumns: [String]
    public let columns: [String]
    public let values: [CoreValue]
    /// By column. The types of one family, such as `integer`, differ only in their range.
    let typeFamilies: [String]

    /// With a `typeFamily`, a column of another family is unknown.
    public func getCell<Value>(_ column: String, typeFamily: String? = nil) -> Cell<Value> {
        guard let index = columns.firstIndex(of: column), typeFamily == nil || typeFamily == typeFamilies[index],
            let value = Value(coreValue: values[index])
        else { return .unknown }
        return .known(value)
    }
}

public struct QueryResult<Element: QueryRow>: Hashable, Sendable {
    public internal(set) var status = QueryStatus.loading
    public private(set) var rows: [Element] = []
    public private(set) var isComplete = false
    /// It exceeds the count of `rows` for a page or a large set.
    public private(set) var rowCount = 0
    /// Pages with equal revisions fit together.
    public private(set) var revision: UInt64?
    /// More rows match than the query's LIMIT allows.
    public private(set) var hasMoreRows = false
    /// The device cannot decide what one of its writes does to this result until it is confirmed.
    public private(set) var isAwaitingConfirmation = false

    /// The result of a query that has not started yet.
    public init() {}

    init(_ result: CoreResult) {
        (status, isComplete, rowCount, revision) = (result.status, result.isComplete, Int(result.rowCount), result.revision)
        (hasMoreRows, isAwaitingConfirmation) = (result.hasMoreRows, result.isAwaitingConfirmation)
        rows = result.rows.map {
            Element(
                sourceRow: Row(
                    key: $0.key, isPending: $0.isPending, hasUnknownRank: $0.hasUnknownRank, predictedColumns: $0.predictedColumns,
                    columns: result.columns, values: $0.values, typeFamilies: result.typeFamilies))
        }
    }

    mutating func apply(_ change: CoreChange) {
        let removedIndexes = Set(change.removedIndexes.map(Int.init))
        var keptRows = rows.indices.filter { !removedIndexes.contains($0) }.map { rows[$0] }[...]
        self = Self(change.result)
        let insertions = zip(change.insertedIndexes.map(Int.init), rows)
        rows = []
        for (index, row) in insertions {
            let keptCount = index - rows.count
            rows += keptRows.prefix(keptCount)
            keptRows.removeFirst(keptCount)
            rows.append(row)
        }
        rows += keptRows
    }
}
