package role

var ImportShortAckForTest = (*Core).importShortAck
